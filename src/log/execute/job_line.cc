#include "log/execute/job_line.h"

#include <algorithm>
#include <set>

namespace harbor {

bool JobLine::StartsLarge() const { return !waiting_.empty() && waiting_.front().large(); }

void JobLine::Add(Waiting job) {
  totals_.bytes += job.bytes();
  totals_.brief += job.ready.job->brief();
  totals_.large += job.large();
  waiting_.push_back(std::move(job));
}

void JobLine::FailAll(const Error& error) {
  totals_ = {};
  for (Waiting& waiting : std::exchange(waiting_, {})) {
    waiting.done.Set(error);
  }
}

void JobLine::PassLargeJobs() { MoveAhead(kFullCommitBytes); }

void JobLine::PassBacklog(size_t commit_bytes) {
  if (bytes() <= commit_bytes || starts_owed_ > 0) return;
  // Short commands can write enough to fill every commit, so one of the passed must start too.
  starts_owed_ = MoveAhead(commit_bytes / 4) + 1;
}

size_t JobLine::MoveAhead(size_t bytes) {
  std::set<const void*> passed_senders;
  std::vector<Waiting> passed;
  for (Waiting& waiting : std::exchange(waiting_, {})) {
    const void* sender = waiting.ready.job->sender();
    if (waiting.bytes() > bytes || passed_senders.contains(sender)) {
      passed_senders.insert(sender);
      passed.push_back(std::move(waiting));
    } else {
      bytes -= waiting.bytes();
      waiting_.push_back(std::move(waiting));
    }
  }
  const size_t moved = waiting_.size();
  std::ranges::move(passed, std::back_inserter(waiting_));
  return moved;
}

std::vector<ReadyJob> JobLine::First(bool with_large) const {
  std::vector<ReadyJob> jobs;
  for (const Waiting& waiting : waiting_) {
    if (!with_large && waiting.large()) break;
    jobs.push_back(waiting.ready);
  }
  return jobs;
}

std::vector<Promise<Position>> JobLine::TakeStarted(size_t count) {
  std::vector<Promise<Position>> started;
  started.reserve(count);
  while (started.size() < count) {
    Waiting& first = waiting_.front();
    totals_.bytes -= first.bytes();
    totals_.brief -= first.ready.job->brief();
    totals_.large -= first.large();
    started.push_back(std::move(first.done));
    waiting_.pop_front();
  }
  starts_owed_ -= std::min(starts_owed_, count);
  return started;
}

}  // namespace harbor
