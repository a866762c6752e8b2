#pragma once

#include "cluster/members/records/user_rules.h"
#include "front/resp/auth/users.h"

namespace harbor {

UserAccount AccountOf(const User& user);
UserAccounts AccountsOf(const std::vector<User>& users);
// The users in force, by name. One whose record makes no sense cannot log in.
std::vector<User> WithRecords(const std::vector<User>& of_file, const UserRecords& records);

}  // namespace harbor
