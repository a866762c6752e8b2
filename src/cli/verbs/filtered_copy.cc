#include "cli/verbs/filtered_copy.h"

#include <fmt/ranges.h>

namespace harbor {

void SayIfFiltered(const Filter& filter) {
  if (filter.prefixes.empty()) return;
  fmt::print("This is a filtered copy: it holds only keys that start with {:?}.\n",
             fmt::join(filter.prefixes, " or "));
}

Task<Filter> HeldFilter(Site& site) {
  for (const LogDescription& log : co_await site.DescribeLogs()) {
    if (!log.origin.filter.prefixes.empty()) co_return log.origin.filter;
  }
  co_return {};
}

Task<Filter> FilterBeforePromotion(Site& site) {
  for (const LogDescription& log : co_await site.DescribeLogs()) {
    if (log.widening) co_return log.widening->before;
  }
  co_return {};
}

}  // namespace harbor
