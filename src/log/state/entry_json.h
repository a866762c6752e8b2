#pragma once

#include <nlohmann/json.hpp>

#include "log/state/entry.h"
#include "log/state/log_time.h"

namespace harbor {

// An entry for people and tools:
//
//   {"position": 7, "time_ms": 1700000000000, "effects": [{"op": "set", "key": "a", "value": "1"}]}
//
// A key, field or value that is not UTF-8 appears in Base64, as "key_base64" and so on. Deadlines
// appear as dates, by `dates`. Throws kCorrupt.
nlohmann::ordered_json EntryToJson(Position position, const Entry& entry,
                                   const LogTime& dates = {});

// Sets `object[name]` if `bytes` is UTF-8, and otherwise `object[name + "_base64"]`.
void SetBytesMember(nlohmann::ordered_json& object, const std::string& name, BytesView bytes);
// Sets what an effect has besides its "op".
void SetDetails(nlohmann::ordered_json& object, const Effect& effect, const LogTime& dates);

}  // namespace harbor
