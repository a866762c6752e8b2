#pragma once

#include <unordered_set>

#include "log/execute/job_line.h"

namespace harbor {

// Keeps clients from making expiring collections faster than they are swept. While the sweep is
// late, it must delete two for each one that they add, and their jobs wait here until it has. So
// the collections that await it grow fewer, however slow it is. See journal/pacing-the-sweep.md.
class SweepGate {
 public:
  // Jobs go on to `pass`. Those of one sender keep their order.
  explicit SweepGate(std::function<void(JobLine::Waiting)> pass) : pass_(std::move(pass)) {}

  void Add(JobLine::Waiting waiting, const Shares& shares);
  void SetLate(bool late);
  void Note(DeadlineChanges changes);

 private:
  bool IsShut() const;
  void PassAll();
  Task<> OpenAtStandstills();

  const std::function<void(JobLine::Waiting)> pass_;
  std::optional<int64_t> debt_;  // While the sweep is late: the deletes that it owes.
  Instant moved_at_;
  std::vector<JobLine::Waiting> held_;
  std::unordered_set<const void*> held_senders_;
  size_t light_bytes_ = 0;  // That have passed since it shut.
  Scope scope_;
};

}  // namespace harbor
