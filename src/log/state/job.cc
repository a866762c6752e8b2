#include "log/state/job.h"

namespace harbor {

void PrefetchFor(const Job& job, Transaction& transaction) {
  std::vector<ReadHint> hints;
  job.Foresee(hints);
  transaction.Prefetch(hints);
}

}  // namespace harbor
