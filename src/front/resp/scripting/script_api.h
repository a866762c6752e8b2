#pragma once

// What a script sees of Harbor: KEYS, ARGV and the library `redis`.

#include "front/resp/jobs/command.h"
#include "front/sandbox/lua.h"

namespace harbor::resp {

std::string Sha1Hex(BytesView text);

inline bool NamesScriptBySha(Args args) { return Is(args[0].substr(0, 7), "evalsha"); }

int OpenRedisLibrary(lua_State* lua);

// Calls the function on the stack for an EVAL or the like, and returns its encoded reply. Raises
// the text of an error reply instead.
Bytes CallScript(lua_State* lua, std::string_view sha, const Call& call, WriteCheck check_write);

}  // namespace harbor::resp
