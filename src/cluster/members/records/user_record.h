#pragma once

#include <map>

#include "cluster/members/records/reign.h"

namespace harbor {

// The latest change that `harbor user` made to one name. See user_rules.h.
struct UserRecord {
  struct Account {
    std::string password_hash;
    uint8_t access = 0;  // An Access.
    bool confirms = false;
    bool follows = false;

    bool operator==(const Account&) const = default;
    HARBOR_FIELDS(password_hash, access, confirms, follows);
  };

  // These three order the changes of one name.
  Reign reign;
  uint64_t changes = 0;
  uint64_t id = 0;                 // Random.
  std::optional<Account> account;  // Empty after a removal, which is kept to override any file.

  bool operator==(const UserRecord&) const = default;
  HARBOR_FIELDS(reign, changes, id, account);
};

using UserRecords = std::map<std::string, UserRecord>;

}  // namespace harbor
