#pragma once

#include <vector>

#include "core/base/types.h"

namespace harbor {

// Each level includes those before it.
enum class Access : uint8_t { kNone, kReadOnly, kReadWrite, kAdmin };

struct User {
  std::string name;
  std::string password_hash;  // From HashPassword.
  Access access = Access::kReadOnly;
  // Each reply on a key is held until a peer has confirmed it.
  bool confirms = false;
  // A site that is not the primary sends it there.
  bool follows = false;
  // It confirms, but is answered without a peer while its site is alone.
  bool may_be_alone = false;

  bool operator==(const User&) const = default;
};

// Null if there is none of that name.
const User* FindUser(const std::vector<User>& users, std::string_view name);

// "pbkdf2-sha256:<rounds>:<salt in hex>:<hash in hex>", with a fresh salt. Takes tens of
// milliseconds.
std::string HashPassword(std::string_view password);

// Throws kInvalid, saying what is wrong, unless `hash` has the form that HashPassword gives.
void CheckPasswordHash(std::string_view hash);

// As slow as HashPassword, and its time does not depend on how much of the password is right.
bool PasswordMatches(std::string_view password, std::string_view hash);

}  // namespace harbor
