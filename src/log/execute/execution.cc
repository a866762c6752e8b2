#include "log/execute/execution.h"

namespace harbor {

Execution::Execution(std::shared_ptr<Workspace> workspace, Plan plan)
    : workspace_(std::move(workspace)),
      plan_(std::move(plan)),
      transaction_(
          workspace_->Begin(std::move(plan_.snapshot), std::move(plan_.time), plan_.oldest_fetch)) {
  costs.reserve(plan_.jobs.size());
}

const ReadyJob* Execution::Next() const {
  if (outcomes.size() == plan_.jobs.size()) return nullptr;
  const bool full = spent_.time >= Job::kTurn || workspace_->batch_bytes() >= plan_.byte_limit ||
                    transaction_.CommitIsFull();
  return full && !job_began_at_ ? nullptr : &plan_.jobs[outcomes.size()];
}

bool Execution::RunOnLoop() {
  workspace_->SetOnLoop(true);
  try {
    while (const ReadyJob* next = Next()) {
      if (!next->job->brief()) return false;
      workspace_->Use(next->rows);
      RunJob(*next->job);
    }
  } catch (const NeedsThread&) {
    transaction_.AbandonEntry();
    return false;
  }
  Finish();
  return true;
}

void Execution::RunOnThread() {
  workspace_->SetOnLoop(false);
  while (const ReadyJob* next = Next()) {
    Job& job = *next->job;
    if (!workspace_->Use(next->rows) && next->may_read) PrefetchFor(job, transaction_);
    RunJob(job);
  }
  Finish();
}

void Execution::RunJob(Job& job) {
  if (!job_began_at_) job_began_at_ = workspace_->last();
  try {
    job.Run(transaction_);
    outcomes.emplace_back(workspace_->last());
  } catch (const Error& error) {
    transaction_.AbandonEntry();
    const bool wrote = workspace_->last() != *job_began_at_;
    outcomes.emplace_back(Error(wrote ? Fault::kUnknownOutcome : error.fault(), error.what()));
  }
  job_began_at_.reset();
  const Cost cost{job.time_taken(), workspace_->bytes_to_flush() - spent_.bytes};
  costs.emplace_back(job.account(), cost);
  spent_ = {spent_.time + cost.time, spent_.bytes + cost.bytes};
}

void Execution::Finish() {
  run = workspace_->Finish(plan_.heartbeat || workspace_->latest_expiry_seen() > plan_.log_time_ms);
}

}  // namespace harbor
