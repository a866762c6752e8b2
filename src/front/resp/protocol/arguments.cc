#include "front/resp/protocol/arguments.h"

#include <algorithm>
#include <charconv>

#include "front/resp/protocol/reply.h"

namespace harbor::resp {
namespace {

constexpr size_t kMaxPatternBytes = kKiB;

char LowerLetter(char c) { return c >= 'A' && c <= 'Z' ? c - 'A' + 'a' : c; }

// Takes a class off the front of `pattern`, whose '[' is already gone.
bool TakeClass(BytesView& pattern, unsigned char c) {
  const bool negated = pattern.starts_with('^');
  pattern.remove_prefix(negated);
  bool found = false;
  while (!pattern.empty() && pattern[0] != ']') {
    const bool escaped = pattern[0] == '\\' && pattern.size() >= 2;
    const bool range = !escaped && pattern.size() >= 3 && pattern[1] == '-';
    const unsigned char first = pattern[escaped ? 1 : 0];
    const unsigned char last = range ? pattern[2] : first;
    found |= std::min(first, last) <= c && c <= std::max(first, last);
    pattern.remove_prefix(range ? 3 : escaped ? 2 : 1);
  }
  pattern.remove_prefix(!pattern.empty());
  return found != negated;
}

// Takes the part that stands for one character off the front of `pattern`.
bool TakeOne(BytesView& pattern, char c) {
  char wanted = pattern[0];
  pattern.remove_prefix(1);
  if (wanted == '?') return true;
  if (wanted == '[') return TakeClass(pattern, c);
  if (wanted == '\\' && !pattern.empty()) {
    wanted = pattern[0];
    pattern.remove_prefix(1);
  }
  return wanted == c;
}

}  // namespace

std::optional<int64_t> ParseInteger(BytesView text) {
  if (text.starts_with("-0") || (text.starts_with('0') && text.size() > 1)) return std::nullopt;
  int64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc() || end != text.end()) return std::nullopt;
  return value;
}

int64_t IntegerArg(BytesView text) {
  const std::optional<int64_t> value = ParseInteger(text);
  if (!value) Reject("ERR value is not an integer or out of range");
  return *value;
}

std::string Lower(BytesView text) {
  std::string lower(text);
  std::ranges::transform(lower, lower.begin(), LowerLetter);
  return lower;
}

bool Is(BytesView word, std::string_view lower_case) {
  return std::ranges::equal(word, lower_case, {}, LowerLetter);
}

void RejectSyntax() { Reject("ERR syntax error"); }
void RejectCrossSlot() { Reject("CROSSSLOT Keys in request don't hash to the same slot"); }

void RejectArity(std::string_view command) {
  Reject("ERR wrong number of arguments for '{}' command", command);
}

bool GlobMatches(BytesView pattern, BytesView text) {
  // Only the latest star ever needs to take more, so there is no recursion.
  std::optional<BytesView> after_star;
  BytesView text_after_star;
  while (!text.empty()) {
    if (pattern.starts_with('*')) {
      pattern.remove_prefix(1);
      after_star = pattern;
      text_after_star = text;
    } else if (!pattern.empty() && TakeOne(pattern, text[0])) {
      text.remove_prefix(1);
    } else if (after_star) {
      text_after_star.remove_prefix(1);
      pattern = *after_star;
      text = text_after_star;
    } else {
      return false;
    }
  }
  return pattern.find_first_not_of('*') == BytesView::npos;
}

BytesView PatternArg(BytesView pattern) {
  if (pattern.size() > kMaxPatternBytes) throw Abort("ERR pattern exceeds the limit of 1 KiB");
  return pattern;
}

}  // namespace harbor::resp
