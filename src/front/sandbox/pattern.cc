#include "front/sandbox/pattern.h"

#include <algorithm>
#include <cctype>
#include <cstring>

namespace harbor::sandbox {
namespace {

constexpr size_t kStepsPerCheck = 4096;

uint8_t TakeByte(BytesView& text) {
  const uint8_t byte = text[0];
  text.remove_prefix(1);
  return byte;
}

bool Take(BytesView& text, BytesView prefix) {
  const bool found = text.starts_with(prefix);
  if (found) text.remove_prefix(prefix.size());
  return found;
}

// What '%' and this byte stand for.
const std::bitset<256>& Escaped(uint8_t byte) {
  static const auto kTable = [] {
    const std::pair<char, int (*)(int)> classes[] = {
        {'a', isalpha}, {'c', iscntrl}, {'d', isdigit}, {'l', islower},  {'p', ispunct},
        {'s', isspace}, {'u', isupper}, {'w', isalnum}, {'x', isxdigit}, {'z', nullptr}};
    std::array<std::bitset<256>, 256> table;
    for (int c = 0; c < 256; ++c) {
      table[c].set(c);
    }
    for (const auto& [letter, test] : classes) {
      for (int c = 0; c < 256; ++c) {
        table[letter][c] = test ? test(c) != 0 : c == 0;
      }
      table[toupper(letter)] = ~table[letter];
    }
    return table;
  }();
  return kTable[byte];
}

}  // namespace

Pattern::Pattern(lua_State* lua, BytesView text, Syntax syntax) : lua_(lua), held_(lua) {
  const bool literal = text.find_first_of("^$*+?.()[%-") == BytesView::npos;
  if (syntax == Syntax::kPlain || literal) {
    plain_ = text;
    return;
  }
  held_.Add(text.size() * (sizeof(Item) + sizeof(Choice)));
  items_.reserve(text.size());
  anchored_ = syntax == Syntax::kUsual && Take(text, "^");
  std::vector<uint8_t> open;
  while (!text.empty()) {
    items_.push_back(TakeItem(text, open));
  }
  if (!open.empty()) Raise(lua_, "unfinished capture");
}

Pattern::Item Pattern::TakeItem(BytesView& text, std::vector<uint8_t>& open) {
  if (Take(text, "(")) {
    if (captures_.size() == LUA_MAXCAPTURES) Raise(lua_, "too many captures");
    open.push_back(captures_.size());
    captures_.push_back({.is_position = text.starts_with(')')});
    return {.kind = Item::kOpen, .capture = open.back()};
  }
  if (Take(text, ")")) {
    if (open.empty()) Raise(lua_, "invalid pattern capture");
    const Item item{.kind = Item::kClose, .capture = open.back()};
    open.pop_back();
    return item;
  }
  if (text.size() == 1 && Take(text, "$")) return {.kind = Item::kEnd};
  if (Take(text, "%b")) {
    if (text.size() < 2) Raise(lua_, "unbalanced pattern");
    const Item item{.kind = Item::kBalanced, .brackets = {text[0], text[1]}};
    text.remove_prefix(2);
    return item;
  }
  if (Take(text, "%f")) {
    if (!Take(text, "[")) Raise(lua_, "missing '[' after '%f' in pattern");
    return {.kind = Item::kFrontier, .bytes = TakeBracketed(text)};
  }
  if (text.size() > 1 && text[0] == '%' && text[1] >= '0' && text[1] <= '9') {
    const uint8_t capture = text[1] - '1';
    text.remove_prefix(2);
    if (capture >= captures_.size() || std::ranges::count(open, capture) > 0) {
      Raise(lua_, "invalid capture index");
    }
    return {.kind = Item::kRepeatCapture, .capture = capture};
  }
  Item item{.bytes = TakeBytes(text)};
  if (text.substr(0, 1).find_first_of("*+-?") == 0) item.repeat = TakeByte(text);
  return item;
}

Pattern::ByteSet Pattern::TakeBytes(BytesView& text) const {
  if (Take(text, ".")) return ByteSet().set();
  if (Take(text, "[")) return TakeBracketed(text);
  if (!Take(text, "%")) return ByteSet().set(TakeByte(text));
  if (text.empty()) Raise(lua_, "malformed pattern (ends with '%')");
  return Escaped(TakeByte(text));
}

// The '[' is already gone.
Pattern::ByteSet Pattern::TakeBracketed(BytesView& text) const {
  const bool negated = Take(text, "^");
  // A ']' that comes first is a member.
  size_t end = 0;
  do {
    end += text.substr(end).starts_with('%') ? 2 : 1;
    if (end >= text.size()) Raise(lua_, "malformed pattern (missing ']')");
  } while (text[end] != ']');
  ByteSet bytes;
  for (BytesView members = text.substr(0, end); !members.empty();) {
    const uint8_t first = TakeByte(members);
    if (first == '%') {
      bytes |= Escaped(members.empty() ? ']' : TakeByte(members));
      continue;
    }
    const int last = members.size() > 1 && Take(members, "-") ? TakeByte(members) : first;
    for (int byte = first; byte <= last; ++byte) {
      bytes.set(byte);
    }
  }
  text.remove_prefix(end + 1);
  return negated ? ~bytes : bytes;
}

std::optional<Pattern::Capture> Pattern::Find(BytesView subject, size_t from) {
  subject_ = subject;
  if (from > subject.size()) return std::nullopt;
  if (plain_) {
    Count(1);
    // Unlike string_view's find, this takes linear time.
    const auto* found = static_cast<const char*>(
        memmem(subject.data() + from, subject.size() - from, plain_->data(), plain_->size()));
    if (found == nullptr) return std::nullopt;
    const size_t begin = found - subject.data();
    return Capture{begin, begin + plain_->size()};
  }
  for (size_t begin = from; begin <= (anchored_ ? from : subject.size()); ++begin) {
    if (const std::optional<size_t> end = MatchAt(begin)) return Capture{begin, *end};
  }
  return std::nullopt;
}

// Captures need no undoing: each item after a choice runs again, and overwrites what it set.
std::optional<size_t> Pattern::MatchAt(size_t at) {
  choices_.clear();
  for (size_t index = 0; index < items_.size(); ++index) {
    Count(1);
    for (bool going = Advance(index, at); !going;) {
      if (choices_.empty()) return std::nullopt;
      Choice& choice = choices_.back();
      const Item& item = items_[choice.item];
      const bool lazy = item.repeat == '-';
      going = lazy ? Accepts(item, choice.end) : choice.end > choice.earliest_end;
      if (going) {
        index = choice.item;
        at = lazy ? ++choice.end : --choice.end;
      } else {
        choices_.pop_back();
      }
    }
  }
  return at;
}

bool Pattern::Advance(size_t index, size_t& at) {
  const Item& item = items_[index];
  switch (item.kind) {
    case Item::kBytes:
      return AdvanceOverBytes(index, at);
    case Item::kOpen:
      captures_[item.capture].begin = at;
      return true;
    case Item::kClose:
      captures_[item.capture].end = at;
      return true;
    case Item::kRepeatCapture: {
      const Capture& capture = captures_[item.capture];
      const BytesView text = subject_.substr(capture.begin, capture.end - capture.begin);
      Count(text.size() / 16);
      if (capture.is_position || !subject_.substr(at).starts_with(text)) return false;
      at += text.size();
      return true;
    }
    case Item::kBalanced:
      return AdvanceOverBalanced(item, at);
    case Item::kFrontier: {
      const uint8_t before = at == 0 ? 0 : subject_[at - 1];
      const uint8_t after = at == subject_.size() ? 0 : subject_[at];
      return !item.bytes[before] && item.bytes[after];
    }
    case Item::kEnd:
      return at == subject_.size();
  }
  return false;
}

bool Pattern::AdvanceOverBytes(size_t index, size_t& at) {
  const Item& item = items_[index];
  if (item.repeat == 0 || item.repeat == '+') {
    if (!Accepts(item, at)) return false;
    ++at;
    if (item.repeat == 0) return true;
  }
  const size_t earliest_end = at;
  if (item.repeat == '?') {
    at += Accepts(item, at);
  } else if (item.repeat != '-') {
    while (Accepts(item, at)) {
      ++at;
    }
    Count(at - earliest_end);
  }
  choices_.push_back({index, earliest_end, at});
  return true;
}

bool Pattern::AdvanceOverBalanced(const Item& item, size_t& at) {
  const auto [opening, closing] = item.brackets;
  if (!subject_.substr(at).starts_with(opening)) return false;
  size_t depth = 1;
  while (depth > 0 && ++at < subject_.size()) {
    Count(1);
    depth = subject_[at] == closing ? depth - 1 : depth + (subject_[at] == opening);
  }
  ++at;
  return depth == 0;
}

bool Pattern::Accepts(const Item& item, size_t at) const {
  return at < subject_.size() && item.bytes[static_cast<uint8_t>(subject_[at])];
}

void Pattern::Count(size_t steps) {
  if ((steps_ += steps) < kStepsPerCheck) return;
  steps_ = 0;
  Meter::Of(lua_).Check();
}

}  // namespace harbor::sandbox
