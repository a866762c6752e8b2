#include "cli/verbs/filtered_copy.h"

#include <fmt/ranges.h>

#include "log/format/held_keys.h"

namespace harbor {

void SayIfFiltered(const Filter& filter) {
  if (filter.prefixes.empty()) return;
  fmt::print("This is a filtered copy: it holds only keys that start with {:?}.\n",
             fmt::join(filter.prefixes, " or "));
}

Task<Filter> FilterAt(Site& site, PastMoment moment) {
  const std::vector<LogDescription> logs = co_await site.DescribeLogs();
  for (size_t log = 0; log < logs.size(); ++log) {
    const std::optional<Filter> held =
        KeysHeldAt(moment.points.at(log).position, logs[log].origin, logs[log].widening);
    if (!held) {
      Fail(Fault::kRefused, "{} held no keys then, since its filters left them all out",
           site.name());
    }
    if (!held->prefixes.empty()) co_return *held;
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
