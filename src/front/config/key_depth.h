#pragma once

#include <filesystem>
#include <string_view>

namespace harbor {

// Throws kInvalid for a TOML key of very many dotted parts. The parser makes a table for each part,
// and recurses through them with no limit of its own.
void CheckKeyDepth(std::string_view text, const std::filesystem::path& path);

}  // namespace harbor
