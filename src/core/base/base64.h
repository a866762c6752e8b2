#pragma once

#include <optional>

#include "core/base/types.h"

namespace harbor {

std::string ToBase64(BytesView bytes);
// Nothing if `text` is not Base64 with its padding.
std::optional<Bytes> FromBase64(std::string_view text);

}  // namespace harbor
