#pragma once

// What still depends on each data key. It is read from the holders' blocks, and so rests on no
// owner's memory.

#include <set>

#include "cli/operate/site.h"

namespace harbor {

struct KeyUses {
  enum class User : uint8_t { kLog, kHistory, kPin, kBranch, kStream };

  // By key, where 0 stands for no encryption. An extent counts under the key of its first stripe,
  // and its later stripes may have later keys.
  std::map<KeyId, std::map<User, std::set<LogId>>> users;
  // The logs that may use any key, and why.
  std::map<LogId, std::string> unknown;
};

// The site must have its keys.
Task<KeyUses> SurveyKeyUses(Site& site);
// Such as "history of 4 logs, 2 landing streams".
std::string DescribeUsers(const std::map<KeyUses::User, std::set<LogId>>& users);

}  // namespace harbor
