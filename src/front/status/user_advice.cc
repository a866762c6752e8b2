#include "front/status/user_advice.h"

#include "front/status/words.h"

namespace harbor {

std::list<Advice> AdviseOnUsers(const std::vector<UserComparison>& sites) {
  constexpr const char* kShare =
      "To give all sites the primary's, run `harbor user set -c FILE NAME` there.";
  std::list<Advice> advice;
  for (const UserComparison& other : sites) {
    if (!other.unconfirmed.empty()) {
      advice.push_back({Severity::kWarning, "users",
                        fmt::format("{} has not confirmed the latest change of these users: {}.",
                                    other.site, ListText(other.unconfirmed)),
                        other.problem.empty() ? "It follows once the sites are in touch."
                                              : fmt::format("Mend this: {}.", other.problem)});
    }
    if (!other.lacking.empty()) {
      advice.push_back({Severity::kWarning, "users",
                        fmt::format("{} lacks these users of the primary's file: {}.",
                                    other.standby, ListText(other.lacking)),
                        kShare});
    }
    if (!other.differing.empty()) {
      advice.push_back(
          {Severity::kNote, "users",
           fmt::format("The file of {} gives these users other rights, or a password that was set "
                       "separately: {}.",
                       other.standby, ListText(other.differing)),
           kShare});
    }
  }
  return advice;
}

}  // namespace harbor
