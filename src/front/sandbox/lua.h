#pragma once

// Lua's API, and a few helpers. A function that takes a lua_State may raise a Lua error.

#include <lua5.1/lua.hpp>

#include "core/base/types.h"

namespace harbor::sandbox {

inline void Push(lua_State* lua, BytesView text) {
  lua_pushlstring(lua, text.empty() ? "" : text.data(), text.size());
}

// Of a string or a number, which becomes a string in place. Valid while it is on the stack.
inline BytesView TextAt(lua_State* lua, int index) {
  size_t size = 0;
  const char* text = luaL_checklstring(lua, index, &size);
  return {text, size};
}

[[noreturn]] inline void Throw(lua_State* lua) {
  lua_error(lua);
  __builtin_unreachable();
}

// Raises an error that begins with the script's line.
[[noreturn]] inline void Raise(lua_State* lua, BytesView message) {
  luaL_where(lua, 1);
  Push(lua, message);
  lua_concat(lua, 2);
  Throw(lua);
}

// Pushes a table's field, ignoring its metatable, and returns its type. `table` is positive.
inline int PushField(lua_State* lua, int table, const char* name) {
  lua_pushstring(lua, name);
  lua_rawget(lua, table);
  return lua_type(lua, -1);
}

}  // namespace harbor::sandbox
