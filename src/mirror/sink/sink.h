#pragma once

#include <set>

#include "log/owner/open_log.h"
#include "mirror/loss/lack_keeper.h"
#include "mirror/sink/sources.h"
#include "mirror/wire/messages.h"

namespace harbor {

// Takes other clusters' entries into one log. Its position is the end of that log, so position and
// data cannot disagree.
class Sink {
 public:
  explicit Sink(OpenLog& open_log);

  Future<SinkState> Answer(Probe probe);
  Future<BatchReceipt> Take(Batch batch);
  std::optional<SinkTime> Answer(const CheckIn& check_in);
  CheckedIn Answer(const CheckInForGrant& check_in);
  // Later receipts name it, so that the source connects to it while this sink still serves.
  void NameHeir(Address link_address) { heir_ = std::move(link_address); }
  Future<Empty> Take(SeedRows rows);

  // The lag that a source reported a moment ago, or 0.
  Duration lag() const { return Now() - heard_at_ < 2s ? source_lag_ : Duration{}; }
  uint64_t bytes_received() const { return bytes_received_ + open_log_.landed.bytes_collected(); }
  LackKeeper& lacks() { return lacks_; }
  Upstream upstream() const { return sources_.upstream(); }
  bool HasOtherSource(ClusterId id) const { return sources_.HasOther(id); }

 private:
  struct Waiting {
    uint64_t number;
    Batch batch;
    Promise<BatchReceipt> receipt;
    Instant held_from;  // The source takes no later delay for a queue.
    bool crowds;        // So much was ahead of it that its wait should narrow the source's window.
    Credit::Loan large_place;  // Set if the batch is large.
  };

  // A seed's progress in the engine's memory, which is lost if the engine fails.
  struct Loaded {
    std::optional<uint64_t> engine_failures;
    Bytes next_row;
    RowTally taken;      // As the source counts.
    RowTally unflushed;  // What the state must have from the directory's next row to this one.
    size_t unflushed_bytes = 0;
  };

  Task<SinkState> Describe(Probe probe);
  Task<Position> SettleEnd();
  bool IsGrantFor(ClusterId id, const std::string& name) const;
  bool WantsGoal() const;
  bool LacksRoomAfter(Position last) const;
  bool MustAwaitOtherLogs() const;
  void NoteLag(int64_t lag_ms);
  Task<> Run();
  Task<> TakeNext();
  Task<> TakeFirst(Committer::Place place);
  Task<size_t> CountHarmless(RunPtr run);
  Task<Committer::Part> Admit(Batch batch, uint64_t number);
  Task<Committer::Part> AdmitAtEnd(Batch batch);
  Task<> AddTermOf(const Batch& batch, Position end);
  Task<> CommitAndAnswer(Committer::Place place, Committer::Part part, Position last,
                         Waiting waiting);
  void Reply(Waiting& waiting, Result<BatchReceipt> receipt);
  bool StartsTerm(const Batch& batch, Position end) const;
  void CheckTakesEntries(const Reign& source, Position end) const;
  Task<Empty> Load(SeedRows piece);
  Task<> BeginSeed(const SeedRows& piece);
  Task<RowTally> TallyStored(Bytes from, Bytes to, std::shared_ptr<const Rows> but);
  Task<> Keep(Loaded loaded, Seed seed, Applied newest);
  const Loaded& LoadedNow();
  SeedProgress ProgressOfSeed();

  OpenLog& open_log_;
  std::deque<Waiting> waiting_;
  size_t waiting_bytes_ = 0;
  Sources sources_;
  LackKeeper lacks_{open_log_};
  Duration source_lag_{};
  Instant heard_at_{};
  uint64_t bytes_received_ = 0;
  std::optional<Position> unfit_after_;  // Rows, or an entry with a value, were refused there.
  Instant rows_missed_until_{};          // A string was refused since its row could not be read.
  Loaded loaded_;
  Instant piece_at_ = Now();
  uint64_t taken_ = 0;  // Batches.
  std::set<uint64_t> unanswered_;
  Signal work_;
  Committer committer_;
  LargeTurn large_turn_;
  Signal answers_;
  Address heir_;
  bool has_taken_goal_ = false;
  Scope scope_;
};

}  // namespace harbor
