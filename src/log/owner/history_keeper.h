#pragma once

#include "log/directory/directory.h"
#include "log/format/history_plan.h"

namespace harbor {

// Keeps a log's history to its cluster's policy, and within its disks. It has no task of its own:
// the Trimmer calls it, and it commits only when a stretch is to go.
class HistoryKeeper {
 public:
  HistoryKeeper(LogContext& context, Directory& directory);

  // For a trim that is decided now.
  std::optional<Remembering> WhatToRemember() const;
  // Drops and thins out what is due, of history and of what is held for backups.
  Task<> Tidy();
  // Whether it has no more room to give, and has had time to free what it gave.
  bool IsSpent() const;

 private:
  RunningTime Clock() const;
  Pressure PressureNow() const;
  Task<> TidyStretches();

  LogContext& context_;
  Directory& directory_;
  const Instant opened_at_ = Now();
  const int64_t ran_before_ms_;
  Instant may_shed_at_;
  Instant gave_way_at_ = Instant::min();
};

}  // namespace harbor
