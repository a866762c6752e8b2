#pragma once

// An operator's changes of users. See cluster/members/records/user_rules.h.

#include "cli/operate/site.h"
#include "cluster/members/records/user_rules.h"
#include "node/messages/user_comparison.h"

namespace harbor {

// Yields a name's account, or none to remove it, given those recorded so far. It may run again.
using UserChange = std::function<std::optional<UserAccount>(const UserRecords&)>;

// The other sites that may lead. The change reaches the rest by itself.
struct UserChanged {
  std::vector<std::string> confirmed;              // Their logs hold it.
  std::map<std::string, std::string> unconfirmed;  // With the reasons.
};

// Returns once this site's logs hold the change, and the others have had their say. Safe to run
// again. `of_file` is as for RecordUser.
Task<UserChanged> ChangeUser(Site& site, std::string name, UserChange change,
                             std::optional<UserAccount> of_file = {});

// With every other site that may lead.
Task<std::vector<UserComparison>> CompareUsers(Site& site);

}  // namespace harbor
