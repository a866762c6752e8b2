#pragma once

#include <atomic>
#include <deque>
#include <unordered_map>

#include "log/commit/applier.h"
#include "log/execute/job_line.h"

namespace harbor {

// Holds each job until its rows are in memory, so that the log's turn need not wait for a disk.
// Jobs pass those of other senders meanwhile. Those that the caches can answer never share a wait
// with those that they cannot.
class Fetcher {
 public:
  // Jobs go on to `line`, and `on_ready` is called for each.
  Fetcher(LogContext& context, LogEntries& entries, Applier& applier, JobLine& line,
          std::function<void()> on_ready);

  void Add(JobLine::Waiting waiting);
  // Brings the blocks of these rows into the cache, unless it is busy with such.
  void Warm(std::vector<Bytes> row_keys);
  bool empty() const { return senders_.empty(); }
  // Of a fetch, of late.
  Duration usual_time() const { return usual_time_; }
  // The position after which changes must be remembered for the fetched rows to be of use. It
  // gives up on those that would keep too much in memory.
  Position OldestFetch();

  bool may_have_hashes = true;  // Without, fewer rows are needed.

 private:
  struct Held {
    JobLine::Waiting waiting;
    bool ready = false;
    bool express = false;  // It is small, and came while its sender had no other job here.
  };
  // When a fetch began.
  struct Mark {
    Position position = 0;
    uint64_t bytes_before = 0;  // Noted at once, since the log may let go of those entries.
  };
  // It may end on any thread, and after the fetcher.
  struct Lot {
    Lot(Mark mark, std::shared_ptr<std::atomic<size_t>> total)
        : oldest(mark), all_bytes(std::move(total)) {}
    Lot(const Lot&) = delete;
    ~Lot() { *all_bytes -= counted_bytes; }
    // Call it after adding rows.
    void Recount() { *all_bytes += rows.bytes() - std::exchange(counted_bytes, rows.bytes()); }

    Mark oldest;  // Also while `rows` is on another thread.
    Prefetched rows;
    std::shared_ptr<std::atomic<size_t>> all_bytes;
    size_t counted_bytes = 0;
  };
  // Jobs whose rows are fetched together.
  struct Group {
    std::vector<Held*> jobs;
    size_t input_bytes = 0;
    std::shared_ptr<Lot> lot;

    void Add(Held& held);
  };
  // Groups that wait for a thread. Behind a backlog, the small jobs of senders with no other share
  // a group of their own, which has every other turn.
  class Line {
   public:
    size_t size() const { return groups_.size() + !express_.jobs.empty(); }
    Group& OpenGroup(bool express);
    void Add(Group group) { groups_.push_back(std::move(group)); }
    Group Take();

   private:
    std::deque<Group> groups_;
    Group express_;
    bool took_express_ = false;
  };
  struct Fetched;

  bool MayRead(const Job& job);
  Lot& LotOf(Group& group, Mark mark);
  Task<> LookInCaches();
  void StartReading();
  Task<> ReadCold();
  Task<> ReadAndDrop(std::vector<Bytes> row_keys);
  Task<std::shared_ptr<const Snapshot>> BeginFetch(Group& group);
  Task<bool> FetchOnLoop(Group& group);
  Task<std::optional<Fetched>> Fetch(Group& group, Prefetched::Reach reach);
  Task<bool> AwaitRoom();
  void ForgetEndedLots();
  void Release(Held& held, const std::shared_ptr<Lot>& lot);

  LogContext& context_;
  LogEntries& entries_;
  Applier& applier_;
  JobLine& line_;
  const std::function<void()> on_ready_;
  std::unordered_map<const void*, std::deque<Held>> senders_;
  Line arrived_;
  Line cold_;
  std::vector<std::weak_ptr<Lot>> lots_;
  const std::shared_ptr<std::atomic<size_t>> held_bytes_ = std::make_shared<std::atomic<size_t>>();
  Duration usual_time_{};
  Scope looking_;
  Scope reading_;
  Scope warming_;
};

}  // namespace harbor
