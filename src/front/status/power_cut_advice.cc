#include "front/status/power_cut_advice.h"

#include "cluster/members/placement/power_cuts.h"
#include "front/status/words.h"

namespace harbor {

// Said beforehand, since nothing can be done about it afterwards but to bring the nodes back.
std::optional<Advice> AdviceOnPowerCuts(Code code, std::span<const std::string> domains) {
  if (code.k > 1 || code.m == 0) return std::nullopt;
  std::map<std::string_view, size_t> in_domain;
  size_t holders = 0;
  for (const std::string& domain : domains) {
    if (++in_domain[domain] <= code.m) ++holders;
  }
  if (holders >= MostHolders(code) && OutwaitsPowerCuts(code, domains.size())) return std::nullopt;
  const size_t may_stay_off = holders - std::min(holders, code.width() + MostLate(code));
  const std::string when =
      may_stay_off >= code.m ? "nodes stay off, and the power did not fail everywhere at once"
      : may_stay_off == 0
          ? "any node stays off"
          : "more than " + CountText(may_stay_off, "node stays", "nodes stay") + " off";
  return Advice{
      Severity::kNote, "power-cut",
      fmt::format("After a power cut of this whole site, its logs may stay closed if {}.", when),
      fmt::format("Starting those nodes opens them. A site of {} nodes in as many failure domains "
                  "does without {}.",
                  2 * MostHolders(code) - 2, code.m)};
}

}  // namespace harbor
