#pragma once

#include <optional>

#include "core/base/types.h"

namespace harbor::migrate {

struct SourceUrl {
  bool tls = false;
  std::string user;
  std::string address;  // HOST:PORT.
  std::optional<uint32_t> database;
};

// Takes redis://[USER@]HOST[:PORT][/DATABASE], or rediss:// for TLS. Throws kInvalid, and never
// repeats the text, which may hold a password by mistake.
SourceUrl ParseSourceUrl(const std::string& text);

}  // namespace harbor::migrate
