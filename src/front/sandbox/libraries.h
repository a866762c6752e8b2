#pragma once

#include "front/sandbox/lua.h"

namespace harbor::sandbox {

// Makes the globals all that a script may use: nothing that reaches files, the system, bytecode or
// other runs, and nothing that the meter cannot stop.
void OpenLibraries(lua_State* lua);

// Each pushes its library's table.
void OpenString(lua_State* lua);
void OpenJson(lua_State* lua);
void OpenMsgpack(lua_State* lua);
void OpenStruct(lua_State* lua);

// Pops a table, and makes a global through which it can only be read.
void Publish(lua_State* lua, const char* name);

// Puts `wrapper` in place of a function of the table on top of the stack.
void Wrap(lua_State* lua, const char* name, lua_CFunction wrapper);
// For a wrapper: calls the function that it replaced with its whole stack.
int CallWrapped(lua_State* lua);

}  // namespace harbor::sandbox
