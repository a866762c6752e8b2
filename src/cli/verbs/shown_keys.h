#pragma once

// Keys, which may be any bytes, in a verb's report.

#include <fmt/ranges.h>

#include "log/state/entry_json.h"

namespace harbor {

// [{"key": "a"}, {"key_base64": "/w=="}]
inline nlohmann::ordered_json KeysToJson(std::span<const Bytes> keys,
                                         const std::string& name = "key") {
  auto all = nlohmann::ordered_json::array();
  for (const Bytes& key : keys) {
    SetBytesMember(all.emplace_back(), name, key);
  }
  return all;
}

// Quoted and escaped, so that they cannot act on a terminal: "a", "\xff"
inline std::string KeysText(std::span<const Bytes> keys) {
  return fmt::format("{:?}", fmt::join(keys, ", "));
}

}  // namespace harbor
