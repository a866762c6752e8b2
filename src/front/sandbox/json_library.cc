// cjson. Its buffers are outside Lua's heap, and leak if an allocation fails, so each call first
// makes sure of room for all that it will need.

#include "front/sandbox/libraries.h"
#include "front/sandbox/meter.h"

extern "C" {
#include <lua5.1/lua-cjson.h>
}

namespace harbor::sandbox {
namespace {

constexpr int kMaxDepth = 1000;
// A number, or a key with the nulls that may pad a sparse array.
constexpr size_t kEncodedItemBytes = 32;
// What decoding allocates at most. Tables grow by doubling.
constexpr size_t kTableBytes = 64;
constexpr size_t kStringHeaderBytes = 48;
constexpr size_t kElementBytes = 32;
constexpr size_t kFieldNameBytes = 48;

// Tables that share their parts can stand for text of any length.
void CountEncoded(lua_State* lua, int index, int depth, Meter::Held& held) {
  size_t bytes = kEncodedItemBytes;
  if (lua_type(lua, index) == LUA_TSTRING) {
    for (const uint8_t c : TextAt(lua, index)) {
      bytes += c < ' ' || c == 127 ? 6 : c == '"' || c == '\\' || c == '/' ? 2 : 1;
    }
  }
  held.Add(bytes);
  if (!lua_istable(lua, index)) return;
  if (depth == kMaxDepth) Raise(lua, "Cannot serialise, excessive nesting (1001)");
  luaL_checkstack(lua, 3, "too deep");
  for (lua_pushnil(lua); lua_next(lua, index) != 0; lua_pop(lua, 1)) {
    CountEncoded(lua, lua_gettop(lua) - 1, depth + 1, held);
    CountEncoded(lua, lua_gettop(lua), depth + 1, held);
  }
}

int CallLeniently(lua_State* lua) {
  lua_pushvalue(lua, lua_upvalueindex(1));
  lua_insert(lua, 1);
  Meter::Of(lua).set_lenient(true);
  const int status = lua_pcall(lua, lua_gettop(lua) - 1, 1, 0);
  Meter::Of(lua).set_lenient(false);
  if (status != 0) Raise(lua, lua_isstring(lua, -1) ? TextAt(lua, -1) : "stopped");
  return 1;
}

int Encode(lua_State* lua) {
  Meter::Held held(lua);
  CountEncoded(lua, 1, 0, held);
  return CallLeniently(lua);
}

size_t MostDecodedBytes(BytesView text) {
  size_t bytes = 2 * text.size();
  for (size_t i = 0; i < text.size(); ++i) {
    if (text[i] == '[' || text[i] == '{') bytes += kTableBytes + kElementBytes;
    if (text[i] == ',') bytes += kElementBytes;
    if (text[i] == ':') bytes += kFieldNameBytes;
    if (text[i] != '"') continue;
    bytes += kStringHeaderBytes;
    for (++i; i < text.size() && text[i] != '"'; ++i) {
      i += text[i] == '\\';
    }
  }
  return bytes;
}

int Decode(lua_State* lua) {
  // Not held during the call, when the allocator counts it.
  Meter::Held(lua).Add(MostDecodedBytes(TextAt(lua, 1)));
  return CallLeniently(lua);
}

}  // namespace

void OpenJson(lua_State* lua) {
  lua_pushcfunction(lua, luaopen_cjson);
  lua_call(lua, 0, 1);
  lua_getfield(lua, -1, "encode_keep_buffer");
  lua_pushboolean(lua, false);
  lua_call(lua, 1, 0);
  Wrap(lua, "encode", Encode);
  Wrap(lua, "decode", Decode);

  // The rest changes settings, which later runs would see.
  lua_newtable(lua);
  for (const char* name : {"encode", "decode", "null"}) {
    lua_getfield(lua, -2, name);
    lua_setfield(lua, -2, name);
  }
  lua_remove(lua, -2);
}

}  // namespace harbor::sandbox
