#include "front/status/user_advice.h"

#include "cluster/members/records/user_rules.h"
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

std::map<std::string, std::vector<std::string>> ContestedUsers(const Settings& settings) {
  std::map<std::string, std::vector<std::string>> users;
  for (const auto& [name, record] : UsersOf(settings)) {
    if (auto fields = ContestedFields(record); !fields.empty()) users[name] = std::move(fields);
  }
  return users;
}

std::list<Advice> AdviseOnContests(const Report& report) {
  std::list<Advice> advice;
  for (const auto& [name, fields] : report.contested_users) {
    advice.push_back(
        {Severity::kWarning, "users",
         fmt::format(
             "Two sites changed the user {} while they were cut off, and disagree on its {}.", name,
             ListText(fields)),
         "A removal, the lower access, the stricter confirming and the latest primary's password "
         "have "
         "won. Run `harbor user set`, `add` or `remove` to say what you want."});
  }
  return advice;
}

}  // namespace harbor
