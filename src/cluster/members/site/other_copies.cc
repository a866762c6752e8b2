#include "cluster/members/site/other_copies.h"

#include <fmt/format.h>

namespace harbor {

std::optional<std::string> DescribeOtherCopies(const Settings& settings) {
  if (!settings.TakesWrites() || settings.peers.empty()) return std::nullopt;
  std::vector<std::string> names;
  for (const Peer& peer : settings.peers) {
    names.push_back(fmt::format("{}{}{}", peer.name, peer.paused ? " (paused)" : "",
                                peer.filter.prefixes.empty() ? "" : " (only some keys)"));
  }
  return fmt::format(
      "What is lost here may still be at {}. Run `harbor promote --dry-run` there to see what it "
      "holds. To keep that, promote it, and then run `harbor rejoin` here.",
      fmt::join(names, " or "));
}

}  // namespace harbor
