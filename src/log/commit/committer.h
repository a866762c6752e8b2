#pragma once

#include <deque>

#include "log/commit/log_entries.h"
#include "log/commit/ownership_proof.h"

namespace harbor {

// Commits the runs of a log's executor or sink, in the order given. One stripe of the log's own is
// in flight, and the runs that are added meanwhile share the next. But runs that suit the landing
// path are sent ahead, while earlier commits are under way. They may land in any order, and each is
// shown only after all before it. See journal/batches-ahead.md.
class Committer {
 public:
  // Keeps the log's turn, for as long as any copy exists.
  using Place = std::shared_ptr<const Mutex::Guard>;

  struct Part {
    RunPtr run;                      // Null for work that only rests on the runs before it.
    std::optional<Chunk> chunk;      // How to store it. By default it is compressed.
    std::function<void()> on_start;  // Before this is called, nothing of it can take effect.
    bool may_go_ahead = false;       // Whether that is worth a message of its own.
  };

  // `turn` is held by whoever is adding to the log or changing who may. A commit may take
  // `size_factor` times `commit_bytes`, if the log's share of memory allows.
  Committer(LogContext& context, LogEntries& entries, OwnershipProof& proof, Mutex& turn,
            size_t size_factor = 1);

  // Waits until the next commit has room. Whoever has asked for the turn gets it first, once all
  // places are given up. One call at a time.
  Task<Place> Enter();
  // The run must follow end(), and the caller must keep its place until the result is set. Success
  // says that it and all before it are committed, and that this node owned the log after the call.
  // A failure says that nothing of it took effect. If that is unknown, the log closes instead.
  Future<> Add(const Place& place, Part part);
  Task<> AwaitIdle();
  // Small commits then begin at least this far apart.
  void SetPace(Duration pace) { pace_ = pace; }

  // Called after each commit, with the proof's moment from before it began.
  std::function<void(uint64_t began, Duration took)> on_commit;

  bool idle() const { return parts_.empty(); }
  // Where the log will end once all that was added is committed.
  Applied end() const { return added_.position > entries_.last() ? added_ : entries_.end(); }
  // Whether a small run that was added now would be likely to leave at once.
  bool SendsAhead() const { return next_.batch.empty() && HasPlaceAhead(); }
  // How many bytes of entries would fill the next commit.
  size_t room() const;
  size_t last_commit_bytes() const { return last_commit_bytes_; }
  // The average of late.
  Duration commit_time() const { return commit_time_; }

 private:
  struct Waiting {
    Part part;
    Future<> done;

    bool ready() const { return !part.run || part.chunk; }
  };

  // Parts that are committed together.
  struct Commit {
    size_t parts = 0;
    std::vector<Unpacked> batch;
    size_t bytes = 0;
    std::optional<LandingPath::Sent> sent;
    uint64_t moment = 0;  // The proof's, from before it began.
    Instant began_at;
  };

  Task<> Compress(Part& part);
  // Moves the parts that are ready into `next_`, and yields whether that has any.
  bool GatherReady();
  bool HasPlaceAhead() const;
  void OfferNext();
  void BeginNext();
  void SendAhead();
  Task<> Run();
  Task<> FinishFirst();
  void EndFirst(const Result<>& outcome);

  LogContext& context_;
  LogEntries& entries_;
  OwnershipProof& proof_;
  Mutex& turn_;
  const size_t size_factor_;
  std::weak_ptr<const Mutex::Guard> held_;
  std::deque<Waiting> parts_;  // Those of `under_way_`, then of `next_`, and then the rest.
  std::deque<Commit> under_way_;
  Commit next_;
  size_t parts_under_way_ = 0;
  size_t bytes_under_way_ = 0;
  size_t next_commit_bytes_ = 0;
  uint64_t next_patched_bytes_ = 0;
  size_t last_commit_bytes_ = 0;  // Of the last to start.
  Applied added_;
  Duration commit_time_{};
  Duration pace_{};
  Signal ready_;
  Signal moved_;
  Scope scope_;
};

}  // namespace harbor
