#pragma once

#include <set>

#include "storage/repair/counted.h"
#include "storage/repair/lag_limit.h"
#include "storage/repair/load_gauge.h"

namespace harbor {

// One budget for the rebuilds that a node's logs order. While the cluster is busy it keeps to a
// usual rate, and otherwise it grows until the workers cannot keep up. Either way it halves while
// lag is over its limit, down to a floor.
class Pacer {
 public:
  // Times the floor. By default that rebuilds 8 TB on 200 nodes in a little over two hours.
  static constexpr double kUsualRate = 3;

  Pacer(const Cluster& cluster, const LoadGauge& gauge, const RepairOptions& options)
      : cluster_(cluster), gauge_(gauge), options_(options) {}

  // Waits until a rebuild may start; logs with more blocks lost go first. Hold the result while it
  // runs, and call Charge at once.
  Task<Counted> Admit(size_t lost);
  // Gives the bytes a second at which that rebuild should read, so that it does not come in a
  // burst.
  uint64_t Charge(size_t lost, uint64_t bytes_to_read);
  // Workers are drawn at random, so they are a sample of the whole cluster.
  void NoteWorker(const NodeLoad& load);

 private:
  void NotePressure(const NodeLoad& load);
  bool busy() const { return Now() < busy_until_; }
  double LeastShare() const;
  double Share() const;
  size_t Slots() const;
  double Floor(size_t lost) const;
  double UsualRate() const;
  Task<> Steer();

  const Cluster& cluster_;
  const LoadGauge& gauge_;
  RepairOptions options_;
  LagLimit lag_limit_{options_.lag_target};
  double bytes_per_second_ = 0;
  Instant next_start_{};
  bool held_back_ = false;  // By the rate, since it was last changed.
  Duration worst_lag_{};
  Instant busy_until_{};
  // Moving means, taken at the same moments.
  double own_backlog_ = 0;
  double workers_backlog_ = 0;
  size_t running_ = 0;
  uint64_t arrivals_ = 0;
  std::set<std::pair<size_t, uint64_t>> waiting_;  // Margin, and order of arrival.
  Signal changed_;
  Scope steering_;
};

}  // namespace harbor
