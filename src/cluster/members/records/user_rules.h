#pragma once

// How the users come to be the same at all sites that may lead. No I/O.
//
// `harbor user` records a change in one site's settings, and the sites merge their records. A
// name's record overrides every node's file. The users of the files are compared, and never merged.
//
// The invariant: a change of one field gives way only to a change of that field which knew of it,
// or to a rival that is at least as cautious. Rivals are changes that did not know of each other.
// A removal beats all its rivals. A loser is named until an operator has seen it, and only a new
// change drops it, so no field of a user is ever empty. testkit/model/users.pml checks that.

#include "cluster/members/records/settings.h"

namespace harbor {

using UserAccount = UserRecord::Account;
using UserAccounts = std::map<std::string, UserAccount>;

// Every log stores them all. Removed users count.
constexpr size_t kMostUserRecords = 500;

UserRecords UsersOf(const Settings& settings);

// Empty after a removal.
std::optional<UserAccount> AccountIn(const UserRecord& record);

// Records the fields that differ, or without an account a removal, and marks the rivals that have
// lost as seen. `of_file` is what this site's file has under that name. Throws kRefused.
void RecordUser(Settings& own, const std::string& name, const std::optional<UserAccount>& account,
                const std::optional<UserAccount>& of_file = {});
// Whether all that RecordUser changed, in making `made` of `before`, is still so `now`.
bool StillHolds(const UserRecord& before, const UserRecord& made, const UserRecord& now);
// Words for the fields in which a rival has lost unseen, such as "password".
std::vector<std::string> ContestedFields(const UserRecord& record);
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
