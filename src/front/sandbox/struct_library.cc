// struct.pack, unpack and size, with the formats that Redis takes. Debian has no such library.

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <charconv>
#include <optional>
#include <utility>

#include "front/sandbox/libraries.h"
#include "front/sandbox/meter.h"

namespace harbor::sandbox {
namespace {

constexpr size_t kMaxIntegerBytes = 32;
constexpr size_t kNativeAlignment = 8;

struct Item {
  char letter;
  size_t size;     // 0 for a string of any length.
  size_t padding;  // Before it.
  bool big_endian;
};

// Goes through a format, which is the first argument.
class Format {
 public:
  explicit Format(lua_State* lua) : lua_(lua), rest_(luaL_checkstring(lua, 1)) {}

  // For an item that would start at `offset`.
  std::optional<Item> Next(size_t offset) {
    while (!rest_.empty()) {
      const char letter = rest_[0];
      rest_.remove_prefix(1);
      if (letter == '<' || letter == '>') {
        big_endian_ = letter == '>';
      } else if (letter == '!') {
        alignment_ = TakeNumber(kNativeAlignment);
        if (!std::has_single_bit(alignment_)) {
          Raise(lua_, fmt::format("alignment {} is not a power of 2", alignment_));
        }
      } else if (letter != ' ') {
        const size_t size = TakeSize(letter);
        const size_t step = letter == 'c' || size == 0 ? 1 : std::min(size, alignment_);
        return Item{letter, size, (step - offset % step) % step, big_endian_};
      }
    }
    return std::nullopt;
  }

 private:
  size_t TakeNumber(uint32_t if_none) {
    const auto [end, error] = std::from_chars(rest_.begin(), rest_.end(), if_none);
    if (error == std::errc::result_out_of_range || if_none > INT_MAX)
      Raise(lua_, "integral size overflow");
    rest_ = {end, rest_.end()};
    return if_none;
  }

  size_t TakeSize(char letter) {
    constexpr BytesView kLetters = "bBhHlLTfdxs";
    constexpr size_t kSizes[] = {1, 1, 2, 2, 8, 8, 8, 4, 8, 1, 0};
    if (const size_t found = kLetters.find(letter); found != BytesView::npos) return kSizes[found];
    if (letter == 'c') return TakeNumber(1);
    if (letter != 'i' && letter != 'I') {
      luaL_argerror(lua_, 1, fmt::format("invalid format option '{}'", letter).c_str());
    }
    const size_t size = TakeNumber(4);
    if (size > kMaxIntegerBytes) {
      Raise(lua_,
            fmt::format("integral size {} is larger than limit of {}", size, kMaxIntegerBytes));
    }
    return size;
  }

  lua_State* lua_;
  BytesView rest_;
  bool big_endian_ = false;
  size_t alignment_ = 1;
};

Bytes PackNumber(const Item& item, double number) {
  uint64_t bits = 0;
  if (item.letter == 'f') {
    bits = std::bit_cast<uint32_t>(static_cast<float>(number));
  } else if (item.letter == 'd') {
    bits = std::bit_cast<uint64_t>(number);
  } else if (number >= -0x1p63 && number < 0x1p64) {
    bits = number < 0 ? static_cast<int64_t>(number) : static_cast<uint64_t>(number);
  }
  Bytes bytes;
  for (; bytes.size() < item.size; bits >>= 8) {
    bytes.push_back(static_cast<char>(bits));
  }
  if (item.big_endian) std::ranges::reverse(bytes);
  return bytes;
}

double UnpackNumber(const Item& item, BytesView bytes) {
  uint64_t bits = 0;
  for (size_t i = 0; i < bytes.size(); ++i) {
    bits = bits << 8 | static_cast<uint8_t>(bytes[item.big_endian ? i : bytes.size() - 1 - i]);
  }
  if (item.letter == 'f') return std::bit_cast<float>(static_cast<uint32_t>(bits));
  if (item.letter == 'd') return std::bit_cast<double>(bits);
  if (isupper(item.letter) || bytes.empty()) return static_cast<double>(bits);
  const size_t spare_bits = 64 - 8 * std::min<size_t>(bytes.size(), 8);
  return static_cast<double>(static_cast<int64_t>(bits << spare_bits) >> spare_bits);
}

int Pack(lua_State* lua) {
  Meter::Held held(lua);
  Bytes out;
  Format format(lua);
  int index = 1;
  while (const std::optional<Item> item = format.Next(out.size())) {
    const size_t before = out.size();
    out.append(item->padding + (item->letter == 'x'), '\0');
    if (item->letter == 'c' || item->letter == 's') {
      const BytesView text = TextAt(lua, ++index);
      luaL_argcheck(lua, text.size() >= item->size, index, "string too short");
      out.append(item->size == 0 ? text : text.substr(0, item->size));
      out.append(item->letter == 's', '\0');
    } else if (item->letter != 'x') {
      out += PackNumber(*item, luaL_checknumber(lua, ++index));
    }
    held.Add(out.size() - before);
  }
  Push(lua, out);
  return 1;
}

int Unpack(lua_State* lua) {
  Format format(lua);
  const BytesView text = TextAt(lua, 2);
  const lua_Integer first = luaL_optinteger(lua, 3, 1);
  luaL_argcheck(lua, first > 0, 3, "offset must be 1 or greater");
  size_t offset = first - 1;
  lua_settop(lua, 2);
  const auto take = [&](size_t size) {
    luaL_argcheck(lua, size <= text.size() && offset <= text.size() - size, 2,
                  "data string too short");
    return text.substr(std::exchange(offset, offset + size), size);
  };
  while (const std::optional<Item> item = format.Next(offset)) {
    luaL_checkstack(lua, 4, "too many results");
    const BytesView bytes = take(item->padding + item->size).substr(item->padding);
    if (item->letter == 's') {
      const size_t end = text.find('\0', offset);
      if (end == BytesView::npos) Raise(lua, "unfinished string in data");
      Push(lua, take(end - offset));
      ++offset;
    } else if (item->letter == 'c' && item->size == 0) {
      // The value before it gives its length, and is not returned.
      if (lua_gettop(lua) == 2 || !lua_isnumber(lua, -1))
        Raise(lua, "format 'c0' needs a previous size");
      Push(lua, take(lua_tointeger(lua, -1)));
      lua_remove(lua, -2);
    } else if (item->letter == 'c') {
      Push(lua, bytes);
    } else if (item->letter != 'x') {
      lua_pushnumber(lua, UnpackNumber(*item, bytes));
    }
  }
  lua_pushinteger(lua, offset + 1);
  return lua_gettop(lua) - 2;
}

int Size(lua_State* lua) {
  Format format(lua);
  size_t size = 0;
  while (const std::optional<Item> item = format.Next(size)) {
    luaL_argcheck(lua, item->letter != 's', 1, "option 's' has no fixed size");
    luaL_argcheck(lua, item->letter != 'c' || item->size > 0, 1, "option 'c0' has no fixed size");
    size += item->padding + item->size;
  }
  lua_pushinteger(lua, size);
  return 1;
}

}  // namespace

void OpenStruct(lua_State* lua) {
  constexpr luaL_Reg kFunctions[] = {{"pack", Pack}, {"unpack", Unpack}, {"size", Size}, {}};
  lua_newtable(lua);
  luaL_register(lua, nullptr, kFunctions);
}

}  // namespace harbor::sandbox
