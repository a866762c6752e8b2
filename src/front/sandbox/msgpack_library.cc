// What Redis calls cmsgpack, on the msgpack library that Harbor's own records use.

#include <cmath>
#include <msgpack.hpp>

#include "front/sandbox/libraries.h"
#include "front/sandbox/meter.h"

namespace harbor::sandbox {
namespace {

// As in Redis, a table that is nested deeper is packed as nil.
constexpr int kMaxPackedDepth = 16;
constexpr size_t kMaxUnpackedDepth = 1000;

class Packer {
 public:
  explicit Packer(lua_State* lua) : lua_(lua), held_(lua) {}

  void Pack(int index, int depth) {
    const int type = lua_type(lua_, index);
    if (type == LUA_TSTRING) {
      packer_.pack(TextAt(lua_, index));
    } else if (type == LUA_TBOOLEAN) {
      packer_.pack(lua_toboolean(lua_, index) != 0);
    } else if (type == LUA_TNUMBER) {
      PackNumber(lua_tonumber(lua_, index));
    } else if (type == LUA_TTABLE && depth < kMaxPackedDepth) {
      PackTable(index, depth + 1);
    } else {
      packer_.pack_nil();
    }
  }

  // For msgpack::packer.
  void write(const char* bytes, size_t size) {
    held_.Add(size);
    text.append(bytes, size);
  }

  Bytes text;

 private:
  void PackNumber(double number) {
    if (number >= -0x1p63 && number < 0x1p63 && number == std::trunc(number)) {
      packer_.pack(static_cast<int64_t>(number));
    } else if (const auto narrow = static_cast<float>(number); narrow == number) {
      packer_.pack_float(narrow);
    } else {
      packer_.pack_double(number);
    }
  }

  // It is an array if its keys are the numbers from 1 to its size.
  void PackTable(int table, int depth) {
    Meter::Of(lua_).Check();
    luaL_checkstack(lua_, 3, "too deep");
    uint32_t size = 0;
    double highest = 0;
    for (lua_pushnil(lua_); lua_next(lua_, table) != 0; lua_pop(lua_, 1), ++size) {
      const double key = lua_type(lua_, -2) == LUA_TNUMBER ? lua_tonumber(lua_, -2) : 0;
      highest = key >= 1 && key == std::trunc(key) ? std::max(highest, key) : INFINITY;
    }
    if (highest == size) {
      packer_.pack_array(size);
      for (uint32_t i = 1; i <= size; ++i, lua_pop(lua_, 1)) {
        lua_rawgeti(lua_, table, i);
        Pack(lua_gettop(lua_), depth);
      }
      return;
    }
    packer_.pack_map(size);
    for (lua_pushnil(lua_); lua_next(lua_, table) != 0; lua_pop(lua_, 1)) {
      Pack(lua_gettop(lua_) - 1, depth);
      Pack(lua_gettop(lua_), depth);
    }
  }

  lua_State* lua_;
  Meter::Held held_;
  msgpack::packer<Packer> packer_{*this};
};

// Pushes one value as msgpack::parse goes through it. Tables grow with their elements, since the
// input may claim any size.
class Unpacker : public msgpack::null_visitor {
 public:
  explicit Unpacker(lua_State* lua) : lua_(lua) {}

  bool visit_nil() const { return lua_pushnil(lua_), true; }
  bool visit_boolean(bool value) const { return lua_pushboolean(lua_, value), true; }
  bool visit_positive_integer(uint64_t value) const { return visit_float64(value); }
  bool visit_negative_integer(int64_t value) const { return visit_float64(value); }
  bool visit_float32(float value) const { return visit_float64(value); }
  bool visit_float64(double value) const { return lua_pushnumber(lua_, value), true; }
  bool visit_str(const char* bytes, uint32_t size) const { return Push(lua_, {bytes, size}), true; }
  bool visit_bin(const char* bytes, uint32_t size) const { return visit_str(bytes, size); }
  bool visit_ext(const char* /*bytes*/, uint32_t /*size*/) const { parse_error(0, 0); }

  bool start_array(uint32_t /*size*/) {
    if (lengths_.size() == kMaxUnpackedDepth) Raise(lua_, "The input is nested too deeply.");
    luaL_checkstack(lua_, 4, "too many values");
    lua_newtable(lua_);
    lengths_.push_back(0);
    return true;
  }
  bool end_array_item() { return lua_rawseti(lua_, -2, ++lengths_.back()), true; }
  bool end_array() { return lengths_.pop_back(), true; }
  bool start_map(uint32_t size) { return start_array(size); }
  bool end_map_value() const { return Meter::Of(lua_).Check(), lua_rawset(lua_, -3), true; }
  bool end_map() { return end_array(); }

  [[noreturn]] void parse_error(size_t, size_t) const { Raise(lua_, "Bad data format in input."); }
  void insufficient_bytes(size_t, size_t) const { Raise(lua_, "Missing bytes in input."); }

 private:
  lua_State* lua_;
  std::vector<int> lengths_;  // Of the open tables.
};

int Pack(lua_State* lua) {
  const int count = lua_gettop(lua);
  luaL_argcheck(lua, count > 0, 0, "MessagePack pack needs input.");
  Packer packer(lua);
  for (int index = 1; index <= count; ++index) {
    packer.Pack(index, 0);
  }
  Push(lua, packer.text);
  return 1;
}

// Leaves where to go on, or -1 at the end, and then at most `limit` values. Yields how many in all.
int UnpackFrom(lua_State* lua, int limit, int first_byte) {
  const BytesView text = TextAt(lua, 1);
  if (limit < 0 || first_byte < 0) Raise(lua, "The limit and the offset must not be negative.");
  size_t offset = first_byte;
  if (offset > text.size()) Raise(lua, "The offset is greater than the length of the input.");
  lua_settop(lua, 1);
  for (int count = 0; count < limit && offset < text.size(); ++count) {
    luaL_checkstack(lua, 4, "too many return values at once; use unpack_one or unpack_limit");
    Unpacker unpacker(lua);
    if (!msgpack::parse(text.data(), text.size(), offset, unpacker)) unpacker.parse_error(0, 0);
  }
  lua_pushinteger(lua, offset == text.size() ? -1 : static_cast<lua_Integer>(offset));
  lua_insert(lua, 2);
  return lua_gettop(lua) - 1;
}

int Unpack(lua_State* lua) { return UnpackFrom(lua, INT_MAX, 0) - 1; }
int UnpackOne(lua_State* lua) { return UnpackFrom(lua, 1, luaL_optint(lua, 2, 0)); }

int UnpackLimit(lua_State* lua) {
  return UnpackFrom(lua, luaL_checkint(lua, 2), luaL_optint(lua, 3, 0));
}

}  // namespace

void OpenMsgpack(lua_State* lua) {
  constexpr luaL_Reg kFunctions[] = {{"pack", Pack},
                                     {"unpack", Unpack},
                                     {"unpack_one", UnpackOne},
                                     {"unpack_limit", UnpackLimit},
                                     {}};
  lua_newtable(lua);
  luaL_register(lua, nullptr, kFunctions);
}

}  // namespace harbor::sandbox
