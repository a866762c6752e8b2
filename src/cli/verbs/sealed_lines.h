#pragma once

// The lines of an export. An encrypted one is {"sealed":"..."}, with the base64 of the plain line.

#include "core/cipher/cipher.h"

namespace harbor {

inline constexpr std::string_view kSealedLineStart = R"({"sealed":")";

// As it is, without a key.
std::string SealLine(std::string line, const std::optional<CipherKey>& key);
// As it is, if it is not encrypted. Throws kRefused, naming `file`, if `key` does not open it.
std::string OpenLine(std::string line, const std::optional<CipherKey>& key, std::string_view file);

}  // namespace harbor
