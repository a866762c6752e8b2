#pragma once

#include <map>

#include "core/base/pack.h"

namespace harbor {

// What `harbor user` has done to one name, at all sites. See user_rules.h.
struct UserRecord {
  struct Account {
    std::string password_hash;
    uint8_t access = 0;  // An Access.
    bool confirms = false;
    bool follows = false;
    bool may_be_alone = false;  // Only if it confirms. See alone_rules.h.

    bool operator==(const Account&) const = default;
    HARBOR_FIELDS(password_hash, access, confirms, follows, may_be_alone);
  };

  // The last change that one site made to one field.
  struct Change {
    uint64_t count = 0;          // Grows with each of that site's.
    uint64_t rank = 0;           // Decides among changes that did not know of each other.
    std::optional<Bytes> value;  // Empty once a change that knew of it has replaced it.

    bool operator==(const Change&) const = default;
    HARBOR_FIELDS(count, rank, value);
  };
  using Field = std::map<ClusterId, Change>;

  std::vector<Field> fields;  // A removal is kept too, to override any file.

  bool operator==(const UserRecord&) const = default;
  HARBOR_FIELDS(fields);
};

using UserRecords = std::map<std::string, UserRecord>;

}  // namespace harbor
