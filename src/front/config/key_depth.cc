#include "front/config/key_depth.h"

#include <algorithm>

#include "core/base/error.h"

namespace harbor {
namespace {

constexpr size_t kMaxKeyParts = 16;

// The index after the string that starts at `start`.
size_t EndOfString(std::string_view text, size_t start) {
  const char quote = text[start];
  const std::string triple(3, quote);
  const bool multiline = text.substr(start).starts_with(triple);
  const std::string_view delimiter = text.substr(start, multiline ? 3 : 1);
  for (size_t at = start + delimiter.size(); at < text.size(); ++at) {
    // Further quotes before a closing triple belong to the string.
    if (text.substr(at).starts_with(delimiter)) {
      return multiline ? text.find_first_not_of(quote, at) : at + 1;
    }
    if (quote == '"' && text[at] == '\\') ++at;
  }
  return text.size();
}

}  // namespace

void CheckKeyDepth(std::string_view text, const std::filesystem::path& path) {
  size_t parts = 1;
  for (size_t at = 0; at < text.size();) {
    const char letter = text[at];
    if (letter == '.' && ++parts > kMaxKeyParts) {
      Fail(Fault::kInvalid, "{}:{}: a key has more than {} dotted parts", path.string(),
           std::ranges::count(text.substr(0, at), '\n') + 1, kMaxKeyParts);
    }
    if (letter == '\n' || letter == '=' || letter == ',') parts = 1;
    if (letter == '"' || letter == '\'') {
      at = EndOfString(text, at);
    } else {
      at = letter == '#' ? text.find('\n', at) : at + 1;
    }
  }
}

}  // namespace harbor
