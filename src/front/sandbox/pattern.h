#pragma once

#include <array>
#include <bitset>
#include <optional>
#include <vector>

#include "front/sandbox/meter.h"

namespace harbor::sandbox {

// A pattern of Lua 5.1. Lua's own matcher cannot be interrupted, and recurses without bound, so a
// short script could hold its log for years or overflow the stack. This one obeys the meter.
class Pattern {
 public:
  struct Capture {
    size_t begin = 0;
    size_t end = 0;
    bool is_position = false;
  };

  enum class Syntax { kUsual, kNoAnchor, kPlain };

  // Raises a Lua error if it is malformed.
  Pattern(lua_State* lua, BytesView text, Syntax syntax);

  // The first match that begins at or after `from`.
  std::optional<Capture> Find(BytesView subject, size_t from);
  bool anchored() const { return anchored_; }
  // Of the last match.
  const std::vector<Capture>& captures() const { return captures_; }

 private:
  using ByteSet = std::bitset<256>;

  struct Item {
    enum Kind : uint8_t { kBytes, kOpen, kClose, kRepeatCapture, kBalanced, kFrontier, kEnd };

    Kind kind = kBytes;
    char repeat = 0;  // One of "*+-?", or 0.
    uint8_t capture = 0;
    std::array<char, 2> brackets{};
    ByteSet bytes;
  };

  // A repeated item that could have ended elsewhere.
  struct Choice {
    size_t item;
    size_t earliest_end;
    size_t end;
  };

  Item TakeItem(BytesView& text, std::vector<uint8_t>& open);
  ByteSet TakeBytes(BytesView& text) const;
  ByteSet TakeBracketed(BytesView& text) const;
  std::optional<size_t> MatchAt(size_t at);
  bool Advance(size_t index, size_t& at);
  bool AdvanceOverBytes(size_t index, size_t& at);
  bool AdvanceOverBalanced(const Item& item, size_t& at);
  bool Accepts(const Item& item, size_t at) const;
  void Count(size_t steps);

  lua_State* lua_;
  Meter::Held held_;
  bool anchored_ = false;
  std::optional<BytesView> plain_;
  std::vector<Item> items_;
  std::vector<Capture> captures_;
  std::vector<Choice> choices_;
  BytesView subject_;
  size_t steps_ = 0;
};

}  // namespace harbor::sandbox
