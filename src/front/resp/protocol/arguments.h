#pragma once

#include <optional>
#include <span>

#include "core/base/types.h"

namespace harbor::resp {

// A request's words, the command's name first.
using Args = std::span<const BytesView>;

// Accepts only the shortest decimal form, as Redis does.
std::optional<int64_t> ParseInteger(BytesView text);
// Throws Redis's Rejection if it is not one.
int64_t IntegerArg(BytesView text);

std::string Lower(BytesView text);
// Whether `word` is `lower_case` in any case.
bool Is(BytesView word, std::string_view lower_case);
// As much of a client's word as an error should quote.
inline BytesView Quotable(BytesView word) { return word.substr(0, 128); }

[[noreturn]] void RejectSyntax();
[[noreturn]] void RejectCrossSlot();
[[noreturn]] void RejectArity(std::string_view command);

// Redis's glob patterns: *, ?, [a-z], [^abc] and backslash escapes.
bool GlobMatches(BytesView pattern, BytesView text);
// Throws a Rejection for a pattern so long that matching could take seconds.
BytesView PatternArg(BytesView pattern);

}  // namespace harbor::resp
