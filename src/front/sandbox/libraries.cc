#include "front/sandbox/libraries.h"

#include <fmt/format.h>

#include <boost/random/linear_congruential.hpp>
#include <cmath>
#include <random>

#include "front/sandbox/meter.h"

extern "C" {
#include <lua5.1/lua-bitop.h>
}

namespace harbor::sandbox {
namespace {

// More than fits in memory. A table with holes can claim such a length all the same.
constexpr size_t kMaxListLength = 1 << 24;

// As in Redis, an error of the form {err = text} is caught as its text.
int ProtectedCall(lua_State* lua) {
  luaL_checkany(lua, 1);
  const bool ok = lua_pcall(lua, lua_gettop(lua) - 1, LUA_MULTRET, 0) == 0;
  if (!ok && lua_istable(lua, 1)) {
    PushField(lua, 1, "err") == LUA_TSTRING ? lua_replace(lua, 1) : lua_settop(lua, 1);
  }
  luaL_checkstack(lua, 1, "too many results");
  lua_pushboolean(lua, ok);
  lua_insert(lua, 1);
  return lua_gettop(lua);
}

// The handler runs after unwinding. Lua would run it inside the meter's hook, where hooks are off.
int HandledCall(lua_State* lua) {
  luaL_checkany(lua, 2);
  lua_settop(lua, 2);
  lua_insert(lua, 1);
  const bool ok = lua_pcall(lua, 0, LUA_MULTRET, 0) == 0;
  luaL_checkstack(lua, 1, "too many results");
  if (!ok) {
    lua_pushvalue(lua, 1);
    lua_insert(lua, 2);
    lua_pcall(lua, 1, 1, 0);
  }
  lua_pushboolean(lua, ok);
  lua_replace(lua, 1);
  return lua_gettop(lua);
}

// Lua's own count of the results can overflow.
int Unpack(lua_State* lua) {
  luaL_checktype(lua, 1, LUA_TTABLE);
  const int64_t first = luaL_optint(lua, 2, 1);
  const int64_t last = luaL_optint(lua, 3, lua_objlen(lua, 1));
  if (last - first >= LUAI_MAXCSTACK) Raise(lua, "too many results to unpack");
  return CallWrapped(lua);
}

// Shifting elements is a loop that the meter cannot stop.
int Remove(lua_State* lua) {
  luaL_checktype(lua, 1, LUA_TTABLE);
  luaL_argcheck(lua, lua_objlen(lua, 1) < kMaxListLength, 1, "too long");
  return CallWrapped(lua);
}

int Insert(lua_State* lua) {
  luaL_argcheck(lua, lua_gettop(lua) != 3 || luaL_checkint(lua, 2) >= 0, 2, "out of bounds");
  return Remove(lua);
}

int Less(lua_State* lua) {
  lua_pushboolean(lua, lua_lessthan(lua, 1, 2));
  return 1;
}

// The meter sees each call of a comparison function.
int Sort(lua_State* lua) {
  if (lua_isnoneornil(lua, 2)) {
    lua_settop(lua, 1);
    lua_pushcfunction(lua, Less);
  }
  return CallWrapped(lua);
}

// Lua's would share the C library's generator with every other thread. This one, and its
// scaling, give the numbers that Redis gives for a seed.
boost::rand48& Generator(lua_State* lua) {
  return *static_cast<boost::rand48*>(lua_touserdata(lua, lua_upvalueindex(1)));
}

int Random(lua_State* lua) {
  const int count = lua_gettop(lua);
  if (count > 2) Raise(lua, "wrong number of arguments");
  const double share = static_cast<double>(Generator(lua)() % INT32_MAX) / INT32_MAX;
  if (count == 0) {
    lua_pushnumber(lua, share);
    return 1;
  }
  const int low = count == 2 ? luaL_checkint(lua, 1) : 1;
  const int high = luaL_checkint(lua, count);
  luaL_argcheck(lua, low <= high, count, "interval is empty");
  lua_pushnumber(lua, std::floor(share * (1.0 + high - low)) + low);
  return 1;
}

int SeedRandom(lua_State* lua) {
  Generator(lua).seed(luaL_checkint(lua, 1));
  return 0;
}

// Puts a published library in the place of its stand-in, if that is the first argument.
void SeeThroughStandIn(lua_State* lua) {
  if (lua_type(lua, 1) == LUA_TUSERDATA && luaL_getmetafield(lua, 1, "__index")) {
    lua_replace(lua, 1);
  }
}

// For functions that read their first argument, and never yield it.
int Reading(lua_State* lua) {
  SeeThroughStandIn(lua);
  return CallWrapped(lua);
}

// Lua's own would yield the library itself, which a script could then change.
int Pairs(lua_State* lua) {
  if (lua_type(lua, 1) != LUA_TUSERDATA) return CallWrapped(lua);
  lua_getglobal(lua, "next");
  lua_pushvalue(lua, 1);
  lua_pushnil(lua);
  return 3;
}

void Open(lua_State* lua, lua_CFunction library) {
  lua_pushcfunction(lua, library);
  lua_call(lua, 0, 1);
}

void OpenBase(lua_State* lua) {
  Open(lua, luaopen_base);
  for (const char* name : {"collectgarbage", "coroutine", "dofile", "gcinfo", "getfenv", "load",
                           "loadfile", "loadstring", "newproxy", "print", "setfenv"}) {
    lua_pushnil(lua);
    lua_setglobal(lua, name);
  }
  lua_register(lua, "pcall", ProtectedCall);
  lua_register(lua, "xpcall", HandledCall);
  lua_pushvalue(lua, LUA_GLOBALSINDEX);
  lua_remove(lua, -2);
  Wrap(lua, "unpack", Unpack);
  Wrap(lua, "pairs", Pairs);
  for (const char* name : {"next", "rawget", "type"}) {
    Wrap(lua, name, Reading);
  }
}

void OpenTable(lua_State* lua) {
  Open(lua, luaopen_table);
  Wrap(lua, "insert", Insert);
  Wrap(lua, "remove", Remove);
  Wrap(lua, "sort", Sort);
}

void OpenMath(lua_State* lua) {
  Open(lua, luaopen_math);
  new (lua_newuserdata(lua, sizeof(boost::rand48))) boost::rand48(std::random_device()());
  lua_pushvalue(lua, -1);
  lua_pushcclosure(lua, Random, 1);
  lua_setfield(lua, -3, "random");
  lua_pushcclosure(lua, SeedRandom, 1);
  lua_setfield(lua, -2, "randomseed");
}

// The library overruns its buffer if it is asked for -2^31 digits.
int ToHex(lua_State* lua) {
  if (lua_gettop(lua) > 1) {
    const lua_Number digits = luaL_checknumber(lua, 2);
    lua_pushnumber(lua, digits >= -8 ? std::min<lua_Number>(digits, 8) : -8);
    lua_replace(lua, 2);
  }
  return CallWrapped(lua);
}

void OpenBit(lua_State* lua) {
  Open(lua, luaopen_bit);
  Wrap(lua, "tohex", ToHex);
}

int RefuseWrite(lua_State* lua) { Raise(lua, "Attempt to modify a readonly table"); }

int RefuseUnknown(lua_State* lua) {
  Raise(lua, fmt::format("Script attempted to access nonexistent global variable '{}'",
                         TextAt(lua, 2).substr(0, 128)));
}

}  // namespace

void OpenLibraries(lua_State* lua) {
  OpenBase(lua);
  Publish(lua, "_G");
  OpenTable(lua);
  Publish(lua, "table");
  OpenMath(lua);
  Publish(lua, "math");
  OpenString(lua);
  Publish(lua, "string");
  OpenJson(lua);
  Publish(lua, "cjson");
  OpenMsgpack(lua);
  Publish(lua, "cmsgpack");
  OpenStruct(lua);
  Publish(lua, "struct");
  OpenBit(lua);
  Publish(lua, "bit");

  lua_newtable(lua);
  lua_pushcfunction(lua, RefuseUnknown);
  lua_setfield(lua, -2, "__index");
  lua_setmetatable(lua, LUA_GLOBALSINDEX);
}

// The stand-in is not a table, or rawset and table.insert could leave things in it for later runs.
void Publish(lua_State* lua, const char* name) {
  lua_newuserdata(lua, 0);
  lua_newtable(lua);
  lua_pushvalue(lua, -3);
  lua_setfield(lua, -2, "__index");
  lua_pushcfunction(lua, RefuseWrite);
  lua_setfield(lua, -2, "__newindex");
  lua_pushboolean(lua, false);
  lua_setfield(lua, -2, "__metatable");
  lua_setmetatable(lua, -2);
  lua_setglobal(lua, name);
  lua_pop(lua, 1);
}

void Wrap(lua_State* lua, const char* name, lua_CFunction wrapper) {
  lua_getfield(lua, -1, name);
  lua_pushcclosure(lua, wrapper, 1);
  lua_setfield(lua, -2, name);
}

int CallWrapped(lua_State* lua) {
  lua_pushvalue(lua, lua_upvalueindex(1));
  lua_insert(lua, 1);
  lua_call(lua, lua_gettop(lua) - 1, LUA_MULTRET);
  return lua_gettop(lua);
}

}  // namespace harbor::sandbox
