#pragma once

#include <nlohmann/json.hpp>

#include "state/entry.h"

namespace harbor {

// Sets `object[name]` if the bytes are UTF-8, and otherwise `object[name + "_base64"]`.
void PutBytes(nlohmann::ordered_json& object, const std::string& name, BytesView bytes);

// One line of JSON Lines, without its newline: {"log", "position", "time_ms", "effects"}.
std::string EntryJson(LogId log, Position position, const Entry& entry);

}  // namespace harbor
