#pragma once

// Between replies and Lua's values, by Redis's rules.

#include "front/resp/protocol/reply.h"
#include "front/sandbox/lua.h"

namespace harbor::resp {

// Pushes {tag = text}, which stands for a status or an error.
void PushTagged(lua_State* lua, const char* tag, BytesView text);

// Takes a reply of one of our commands off the front of `text`, and pushes it.
void PushReply(lua_State* lua, BytesView& text);

// Encodes the value on top of the stack for a client, or raises its text if it is an error.
// `chosen` is the protocol that the script asked for.
Bytes EncodeResult(lua_State* lua, Protocol client, Protocol chosen);

}  // namespace harbor::resp
