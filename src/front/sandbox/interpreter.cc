#include "front/sandbox/interpreter.h"

#include "core/base/error.h"
#include "front/sandbox/libraries.h"

namespace harbor::sandbox {
namespace {

constexpr size_t kBloatedBytes = 2 * kMiB;
constexpr size_t kMaxErrorBytes = 4 * kKiB;

using Work = std::function<void(lua_State*)>;

int RunWork(lua_State* lua) {
  const Work& work = *static_cast<const Work*>(lua_touserdata(lua, 1));
  lua_settop(lua, 0);
  work(lua);
  return 0;
}

}  // namespace

Interpreter::Interpreter(lua_CFunction setup) : lua_(lua_newstate(Meter::Allocate, &meter_)) {
  OpenLibraries(lua_);
  setup(lua_);
  // Scripts' globals are an empty table that behaves as _G does, and that they cannot name.
  lua_newtable(lua_);
  lua_getglobal(lua_, "_G");
  lua_getmetatable(lua_, -1);
  lua_setmetatable(lua_, -3);
  lua_pop(lua_, 1);
  environment_ = luaL_ref(lua_, LUA_REGISTRYINDEX);
  HARBOR_CHECK(lua_gettop(lua_) == 0);
}

Interpreter::~Interpreter() { lua_close(lua_); }

std::optional<Bytes> Interpreter::Run(Meter::Limits& limits, const Work& work) {
  meter_.Start(lua_, limits);
  const int status = lua_cpcall(lua_, RunWork, const_cast<Work*>(&work));
  const std::exception_ptr stopped = meter_.Finish();
  std::optional<Bytes> error;
  if (status != 0) {
    error = lua_type(lua_, -1) == LUA_TSTRING ? TextAt(lua_, -1).substr(0, kMaxErrorBytes) : "";
  }
  lua_settop(lua_, 0);
  if (stopped) std::rethrow_exception(stopped);
  return error;
}

bool Interpreter::PushCompiled(BytesView source) {
  if (const auto found = compiled_.find(source); found != compiled_.end()) {
    lua_rawgeti(lua_, LUA_REGISTRYINDEX, found->second);
    return true;
  }
  if (source.starts_with(LUA_SIGNATURE[0])) {
    Push(lua_, "bytecode is not allowed");
    return false;
  }
  // Lua 5.1's parser does not anchor all of its strings.
  lua_gc(lua_, LUA_GCSTOP, 0);
  // It is fed in pieces, between which the meter can stop it.
  BytesView rest = source;
  const auto read = [](lua_State* lua, void* data, size_t* size) {
    Meter::Of(lua).Check();
    BytesView& text = *static_cast<BytesView*>(data);
    const BytesView piece = text.substr(0, 256);
    text.remove_prefix(*size = piece.size());
    return piece.data();
  };
  const int status = lua_load(lua_, read, &rest, "@user_script");
  lua_gc(lua_, LUA_GCRESTART, 0);
  if (status != 0) return false;
  lua_rawgeti(lua_, LUA_REGISTRYINDEX, environment_);
  lua_setfenv(lua_, -2);
  lua_pushvalue(lua_, -1);
  compiled_.emplace(source, luaL_ref(lua_, LUA_REGISTRYINDEX));
  source_bytes_ += source.size();
  return true;
}

bool Interpreter::bloated() const { return meter_.heap_bytes() + source_bytes_ > kBloatedBytes; }

}  // namespace harbor::sandbox
