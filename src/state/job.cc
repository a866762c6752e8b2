#include "state/job.h"

namespace harbor {

size_t PrefetchFor(std::span<const std::shared_ptr<Job>> jobs, Transaction& transaction) {
  constexpr size_t kEnoughHints = 512;
  std::vector<ReadHint> hints;
  size_t covered = 0;
  while (covered < jobs.size() && hints.size() < kEnoughHints) {
    jobs[covered++]->Foresee(hints);
  }
  transaction.Prefetch(hints);
  return covered;
}

}  // namespace harbor
