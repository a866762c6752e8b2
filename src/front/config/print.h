#pragma once

#include <span>

#include "front/config/config.h"

namespace harbor {

// The whole file, with comments, and with every default shown but commented out.
std::string ConfigText(const Config& config);

// Entries to append to a file.
std::string NodesText(const Config& config, std::span<const NodeConfig> nodes);
// Empty if it has none.
std::string KeysText(const Config& config);
std::string UserText(const User& user);

// The text of a file that loads, with `entry` in place of the [[list]] entry of that name. Other
// lines stay as they are.
std::string ReplaceEntry(std::string_view text, std::string_view list, std::string_view name,
                         std::string_view entry);

// Replaces the file at `path`, unless `text` fails to load. Keeps the mode of an existing file.
Config SaveConfig(const std::filesystem::path& path, std::string_view text);

// Saves what `edit` makes of the file and its text. Other edits wait meanwhile, or they would undo
// this one.
void EditConfig(const std::filesystem::path& path,
                const std::function<std::string(Config config, std::string text)>& edit);

}  // namespace harbor
