#include "front/resp/scripting/script_values.h"

#include <cmath>

#include "front/resp/protocol/arguments.h"
#include "front/sandbox/meter.h"

namespace harbor::resp {
namespace {

using sandbox::Push;
using sandbox::PushField;
using sandbox::TextAt;

constexpr int kMaxDepth = 100;
// Covers a number, or a header.
constexpr size_t kItemBytes = 24;

class Encoder {
 public:
  Encoder(lua_State* lua, Protocol client, Protocol chosen)
      : lua_(lua), held_(lua), reply_(text, client), chosen_(chosen) {}

  void Encode(int index, int depth) {
    const int top = lua_gettop(lua_);
    held_.Add(kItemBytes);
    switch (lua_type(lua_, index)) {
      case LUA_TSTRING:
        return reply_.Bulk(Counted(index));
      case LUA_TNUMBER:
        return reply_.Integer(Truncated(lua_tonumber(lua_, index)));
      case LUA_TBOOLEAN:
        return EncodeBoolean(lua_toboolean(lua_, index));
      case LUA_TTABLE:
        EncodeTable(index, depth + 1);
        return lua_settop(lua_, top);
      default:
        return reply_.Nil();
    }
  }

  Bytes text;

 private:
  static int64_t Truncated(double number) {
    return std::abs(number) < 0x1p63 ? static_cast<int64_t>(number) : INT64_MIN;
  }

  [[noreturn]] void RaiseTop() const { sandbox::Throw(lua_); }
  bool resp3() const { return reply_.protocol() == Protocol::kResp3; }

  BytesView Counted(int index) {
    const BytesView bytes = TextAt(lua_, index);
    held_.Add(bytes.size());
    return bytes;
  }

  void EncodeBoolean(bool value) {
    if (chosen_ == Protocol::kResp2) return value ? reply_.Integer(1) : reply_.Nil();
    resp3() ? reply_.Encoded(value ? "#t\r\n" : "#f\r\n") : reply_.Integer(value);
  }

  void EncodeTable(int table, int depth) {
    if (depth > kMaxDepth) {
      Push(lua_, fmt::format("ERR script's reply is nested over {} deep", kMaxDepth));
      RaiseTop();
    }
    luaL_checkstack(lua_, 16, "too deep");
    if (PushField(lua_, table, "err") == LUA_TSTRING) {
      return depth == 1 ? RaiseTop() : reply_.Error(Counted(-1));
    }
    if (PushField(lua_, table, "ok") == LUA_TSTRING) return reply_.Status(Counted(-1));
    if (PushField(lua_, table, "double") == LUA_TNUMBER) {
      return reply_.Double(fmt::format("{:.17g}", lua_tonumber(lua_, -1)));
    }
    if (PushField(lua_, table, "big_number") == LUA_TSTRING) return reply_.BigNumber(Counted(-1));
    if (PushField(lua_, table, "verbatim_string") == LUA_TTABLE) {
      const int parts = lua_gettop(lua_);
      if (PushField(lua_, parts, "format") == LUA_TSTRING &&
          PushField(lua_, parts, "string") == LUA_TSTRING) {
        return reply_.Verbatim(Counted(-1), TextAt(lua_, -2));
      }
    }
    if (PushField(lua_, table, "map") == LUA_TTABLE) return EncodePairs(depth, /*is_map=*/true);
    if (PushField(lua_, table, "set") == LUA_TTABLE) return EncodePairs(depth, /*is_map=*/false);
    EncodeList(table, depth);
  }

  // Of the table on top of the stack.
  void EncodePairs(int depth, bool is_map) {
    const int table = lua_gettop(lua_);
    const size_t start = text.size();
    size_t size = 0;
    for (lua_pushnil(lua_); lua_next(lua_, table) != 0; lua_pop(lua_, 1), ++size) {
      Encode(table + 1, depth);
      if (is_map) Encode(table + 2, depth);
    }
    // Only now is the size known, since encoding may run the collector over a weak table.
    Bytes header;
    Reply writer(header, reply_.protocol());
    is_map ? writer.Map(size) : writer.Set(size);
    text.insert(start, header);
  }

  // It ends before the first nil.
  void EncodeList(int table, int depth) {
    int size = 0;
    for (; lua_rawgeti(lua_, table, size + 1), !lua_isnil(lua_, -1); lua_pop(lua_, 1)) {
      ++size;
    }
    reply_.Array(size);
    for (int i = 1; i <= size; ++i) {
      lua_rawgeti(lua_, table, i);
      Encode(lua_gettop(lua_), depth);
      lua_pop(lua_, 1);
    }
  }

  lua_State* lua_;
  sandbox::Meter::Held held_;
  Reply reply_;
  Protocol chosen_;
};

// Replaces the value on top of the stack with {tag = value}.
void Tag(lua_State* lua, const char* tag) {
  lua_createtable(lua, 0, 1);
  lua_insert(lua, -2);
  lua_setfield(lua, -2, tag);
}

}  // namespace

void PushTagged(lua_State* lua, const char* tag, BytesView text) {
  Push(lua, text);
  Tag(lua, tag);
}

void PushReply(lua_State* lua, BytesView& text) {
  const char type = text[0];
  const BytesView line = text.substr(1, text.find('\r') - 1);
  text.remove_prefix(line.size() + 3);
  if (type == '+' || type == '-') return PushTagged(lua, type == '+' ? "ok" : "err", line);
  if (type == '_') return lua_pushnil(lua);
  if (type == ',') {
    lua_pushnumber(lua, strtod(std::string(line).c_str(), nullptr));
    return Tag(lua, "double");
  }
  const int64_t number = ParseInteger(line).value();
  if (type == ':') return lua_pushnumber(lua, number);
  if (number < 0) return lua_pushboolean(lua, false);
  if (type == '$') {
    Push(lua, text.substr(0, number));
    return text.remove_prefix(number + 2);
  }
  HARBOR_CHECK(type == '*' || type == '%' || type == '~');
  luaL_checkstack(lua, 4, "too deep");
  lua_newtable(lua);
  for (int64_t i = 1; i <= number; ++i) {
    type == '*' ? lua_pushinteger(lua, i) : PushReply(lua, text);
    type == '~' ? lua_pushboolean(lua, true) : PushReply(lua, text);
    lua_rawset(lua, -3);
  }
  if (type != '*') Tag(lua, type == '%' ? "map" : "set");
}

Bytes EncodeResult(lua_State* lua, Protocol client, Protocol chosen) {
  Encoder encoder(lua, client, chosen);
  encoder.Encode(lua_gettop(lua), 0);
  return std::move(encoder.text);
}

}  // namespace harbor::resp
