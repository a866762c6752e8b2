#include "cluster/members/records/user_rules.h"

#include "cluster/members/records/levels.h"
#include "cluster/members/records/pact_rules.h"

namespace harbor {
namespace {

// What a change adds to its record's count. Sites that cannot reach each other cannot tell whose
// change came last, so the one that shuts a password out must win. Any change still adds something,
// and so outranks all that its site knew of.
constexpr uint64_t kRemovalWeight = uint64_t{1} << 40;
constexpr uint64_t kPasswordWeight = uint64_t{1} << 24;
constexpr uint64_t kPrimaryWeight = uint64_t{1} << 12;

uint64_t WeightOf(const Settings& own, const std::optional<UserAccount>& before,
                  const std::optional<UserAccount>& after) {
  const uint64_t of_site = own.TakesWrites() ? kPrimaryWeight : 1;
  if (!after) return kRemovalWeight + of_site;
  const bool keeps_password = before && before->password_hash == after->password_hash;
  return keeps_password ? of_site : kPasswordWeight + of_site;
}

// A first primary follows no reign, while its standbys follow its own.
Reign CurrentReign(const Settings& own) {
  return own.TakesWrites() && own.followed.empty() ? OwnReign(own) : own.followed;
}

auto RankOf(const UserRecord& record) {
  return std::tuple(record.reign.Rank(), record.changes, record.id);
}

}  // namespace

UserRecords UsersOf(const Settings& settings) { return settings.users.value_or(UserRecords{}); }

void RecordUser(Settings& own, const std::string& name, std::optional<UserAccount> account,
                uint64_t id) {
  RequireUsersMayChange(own);
  UserRecords records = UsersOf(own);
  UserRecord& record = records[name];
  // A user of a file can always be removed.
  if (record.changes == 0 && account && records.size() > kMostUserRecords) {
    Fail(Fault::kRefused,
         "{} has recorded {} users, counting removed ones; use an earlier name again", own.name,
         kMostUserRecords);
  }
  const Reign reign = CurrentReign(own);
  if (reign.Rank() > record.reign.Rank()) record.reign = reign;
  record.changes += WeightOf(own, record.account, account);
  record.id = id;
  record.account = std::move(account);
  own.users = std::move(records);
}

void Merge(UserRecords& known, const UserRecords& heard) {
  for (const auto& [name, record] : heard) {
    UserRecord& own = known.try_emplace(name, record).first->second;
    if (RankOf(record) > RankOf(own)) own = record;
  }
}

void RequireUsersMayChange(const Settings& own) {
  RequireLevel(own, FormatLevel::kContinuity);
  // It may be going back, which needs its settings to stay as they are.
  if (!own.IsFrozen()) return;
  Fail(Fault::kRefused, "{} changes no users in the state '{}'", own.name, own.role.name());
}

UserAccounts AccountsInForce(UserAccounts of_file, const UserRecords& records) {
  for (const auto& [name, record] : records) {
    of_file.erase(name);
    if (record.account) of_file[name] = *record.account;
  }
  return of_file;
}

void ObeyedUsers::Follow(const Settings& seen) {
  if (seen.id != cluster || seen.generation > generation) *this = {seen.id, seen.generation};
  if (seen.users && seen.generation == generation) Merge(records, *seen.users);
}

}  // namespace harbor
