#pragma once

// How the users come to be the same at all sites that may lead. No I/O.
//
// `harbor user` records a change in one site's settings, and the sites merge their records. A
// name's record overrides every node's file. The users of the files are compared, and never merged.
//
// The invariant: a name's record gives way only to one that was made in a later reign, or with more
// changes behind it, or else beside it. So once every such site's logs hold a record, only a later
// command changes that user, whichever site leads.

#include "cluster/members/records/settings.h"

namespace harbor {

using UserAccount = UserRecord::Account;
using UserAccounts = std::map<std::string, UserAccount>;

// Every log stores them all. Removed users count.
constexpr size_t kMostUserRecords = 500;

UserRecords UsersOf(const Settings& settings);

// Records a change, or without an account a removal. Throws kRefused.
void RecordUser(Settings& own, const std::string& name, std::optional<UserAccount> account,
                uint64_t id);
// Keeps the later record of each name.
void Merge(UserRecords& known, const UserRecords& heard);
// Throws kRefused if the cluster cannot store users now.
void RequireUsersMayChange(const Settings& own);

UserAccounts AccountsInForce(UserAccounts of_file, const UserRecords& records);

// What a node obeys, and keeps on its disk for a start without etcd.
struct ObeyedUsers {
  ClusterId cluster{};
  uint32_t generation = 0;
  UserRecords records;

  // An etcd that is put back undoes no change. `recover` drops only those that no log had stored.
  void Follow(const Settings& seen);
  bool operator==(const ObeyedUsers&) const = default;
  HARBOR_FIELDS(cluster, generation, records);
};

}  // namespace harbor
