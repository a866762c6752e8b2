#include "front/config/recorded_users.h"

namespace harbor {
namespace {

// It may have come from another site.
bool MakesSense(const UserAccount& account) {
  try {
    CheckPasswordHash(account.password_hash);
  } catch (const Error&) {
    return false;
  }
  const auto access = static_cast<Access>(account.access);
  return access > Access::kNone && access <= Access::kAdmin;
}

}  // namespace

UserAccount AccountOf(const User& user) {
  return {user.password_hash, static_cast<uint8_t>(user.access), user.confirms, user.follows,
          user.may_be_alone};
}

UserAccounts AccountsOf(const std::vector<User>& users) {
  UserAccounts accounts;
  for (const User& user : users) {
    accounts[user.name] = AccountOf(user);
  }
  return accounts;
}

std::vector<User> WithRecords(const std::vector<User>& of_file, const UserRecords& records) {
  std::vector<User> users;
  for (const auto& [name, account] : AccountsInForce(AccountsOf(of_file), records)) {
    if (!MakesSense(account)) continue;
    users.push_back({name, account.password_hash, static_cast<Access>(account.access),
                     account.confirms, account.follows, account.may_be_alone});
  }
  return users;
}

}  // namespace harbor
