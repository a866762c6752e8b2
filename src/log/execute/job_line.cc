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

void JobLine::OrderBy(const Shares& shares) {
  upkeep_was_first_ = !upkeep_was_first_;
  const Duration upkeep_rank = upkeep_was_first_ ? Duration::min() : Duration::max();
  std::vector<std::pair<Duration, size_t>> ranks;
  ranks.reserve(size());
  for (const Waiting& waiting : waiting_) {
    const Job& job = *waiting.ready.job;
    ranks.emplace_back(job.upkeep() ? upkeep_rank : shares.UsedBy(job.account()), ranks.size());
  }
  std::ranges::sort(ranks);
  std::deque<Waiting> unordered = std::exchange(waiting_, {});
  for (const auto& [used, place] : ranks) {
    waiting_.push_back(std::move(unordered[place]));
  }
}

size_t JobLine::PassHeavySenders(const Shares& shares, size_t bytes) {
  return MoveAhead(bytes,
                   [&](const Job& job) { return !job.upkeep() && shares.IsLight(job.account()); });
}

size_t JobLine::MoveAhead(size_t bytes, const std::function<bool(const Job&)>& may_pass) {
  std::set<const void*> passed_senders;
  std::vector<Waiting> passed;
  for (Waiting& waiting : std::exchange(waiting_, {})) {
    const Job& job = *waiting.ready.job;
    const void* sender = job.sender();
    if (waiting.bytes() > bytes || passed_senders.contains(sender) ||
        (may_pass && !may_pass(job))) {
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
