#include "front/resp/scripting/script_api.h"

#include <fmt/ranges.h>
#include <openssl/sha.h>

#include "core/base/slots.h"
#include "front/resp/jobs/values.h"
#include "front/resp/scripting/script_values.h"
#include "front/resp/session/client.h"
#include "front/sandbox/libraries.h"
#include "front/sandbox/meter.h"

namespace harbor::resp {
namespace {

using sandbox::Meter;
using sandbox::Push;
using sandbox::TextAt;

// One call of a script.
struct Run {
  const Call& call;
  std::string_view sha;
  WriteCheck check_write;
  std::optional<uint16_t> slot;
  // Of the replies that the script gets.
  Protocol protocol = Protocol::kResp2;
  uint64_t last_cursor = 0;
  std::optional<int64_t> date_us;

  // It stands still during the run.
  int64_t DateUs() {
    if (!date_us) date_us = call.scripts.shown_time().NextUs(call.data.time().Date());
    return *date_us;
  }
};

constexpr char kRunName[] = "run";

Run& RunOf(lua_State* lua) {
  lua_getfield(lua, LUA_REGISTRYINDEX, kRunName);
  Run& run = *static_cast<Run*>(lua_touserdata(lua, -1));
  lua_pop(lua, 1);
  return run;
}

// Counts a command's reply as the script's memory.
class ReplyRoom final : public Reply::Bound {
 public:
  explicit ReplyRoom(lua_State* lua) : held_(lua) {}

  void Allow(size_t buffer_bytes) override {
    if (buffer_bytes > bytes_) held_.Add(buffer_bytes - std::exchange(bytes_, buffer_bytes));
  }

 private:
  Meter::Held held_;
  size_t bytes_ = 0;
};

std::vector<BytesView> CommandWords(lua_State* lua) {
  std::vector<BytesView> words;
  for (int index = 1; index <= lua_gettop(lua); ++index) {
    if (!lua_isstring(lua, index)) {
      Reject("ERR Lua redis lib command arguments must be strings or integers");
    }
    if (lua_type(lua, index) == LUA_TNUMBER) {
      // Lua's own conversion keeps only 14 digits.
      Push(lua, fmt::format("{:.17g}", lua_tonumber(lua, index)));
      lua_replace(lua, index);
    }
    words.push_back(TextAt(lua, index));
  }
  if (words.empty()) Reject("ERR Please specify at least one argument for this redis lib call");
  return words;
}

void RunCommand(Run& run, Args args, Reply& reply) {
  const Call& call = run.call;
  const Command* command = FindCommandOf(args);
  if (command == nullptr) Reject("ERR Unknown Redis command called from script");
  if (!command->Takes(args.size())) {
    Reject("ERR Wrong number of args calling Redis command from script");
  }
  if (command->name == "time") return ReplyTime(run.DateUs(), reply);
  if (command->name == "ping") return ReplyPing(args, reply);
  if (command->on_keys == nullptr || command->keys.counted) {
    Reject("ERR This Redis command is not allowed from script");
  }
  if (command->writes()) run.check_write();
  if (const auto slot = SlotOfKeys(*command, args); slot && slot != run.slot) {
    Reject("ERR Script attempted to access a key outside the slot of its declared keys");
  }
  Call{call.data,        args,           reply,        call.cursors,     call.scripts,
       call.script_time, call.used_keys, call.keepers, &run.last_cursor, /*blocking=*/nullptr,
       call.limits}
      .Run(*command);
  call.data.CheckEntry();
}

// Ends a command that outlasts its script's time.
class CommandTimer {
 public:
  CommandTimer(Transaction& data, Meter& meter) : data_(data) {
    data.SetRowCheck([&meter] { meter.ThrowIfStopped(); });
  }
  ~CommandTimer() { data_.SetRowCheck({}); }
  CommandTimer(const CommandTimer&) = delete;

 private:
  Transaction& data_;
};

// Pushes the reply, and returns whether it is an error.
bool CallCommand(lua_State* lua) {
  Run& run = RunOf(lua);
  Bytes text;
  ReplyRoom room(lua);
  Reply reply(text, run.protocol, &room);
  try {
    const auto words = CommandWords(lua);
    const CommandTimer timer(run.call.data, Meter::Of(lua));
    RunCommand(run, words, reply);
  } catch (const Abort&) {
    Meter::Of(lua).Stop(std::current_exception());
  } catch (const Rejection& rejection) {
    reply.Error(rejection.what());
  } catch (const Error&) {
    // Whatever the script does, it must not take an unreadable key for a missing one, or a refused
    // write for one that was made.
    Meter::Of(lua).Stop(std::current_exception());
  }
  BytesView rest = text;
  PushReply(lua, rest);
  return reply.errors() > 0;
}

int CallOrRaise(lua_State* lua) { return CallCommand(lua) ? lua_error(lua) : 1; }

int CallOrReturn(lua_State* lua) {
  CallCommand(lua);
  return 1;
}

int ErrorReply(lua_State* lua) {
  BytesView text = TextAt(lua, 1);
  text.remove_prefix(text.starts_with('-'));
  const bool has_code = text.find(' ') != BytesView::npos;
  PushTagged(lua, "err", has_code ? Bytes(text) : fmt::format("ERR {}", text));
  return 1;
}

int StatusReply(lua_State* lua) {
  PushTagged(lua, "ok", TextAt(lua, 1));
  return 1;
}

int Sha1(lua_State* lua) {
  Push(lua, Sha1Hex(TextAt(lua, 1)));
  return 1;
}

int SetProtocol(lua_State* lua) {
  const int version = luaL_checkint(lua, 1);
  luaL_argcheck(lua, version == 2 || version == 3, 1, "RESP version must be 2 or 3");
  RunOf(lua).protocol = static_cast<Protocol>(version);
  return 0;
}

// Older scripts ask for their effects to be replicated, which is all that Harbor ever does.
int ReplicateCommands(lua_State* lua) {
  lua_pushboolean(lua, true);
  return 1;
}

// Clients have no say in what a node logs.
int Log(lua_State* /*lua*/) { return 0; }

// Turns what a script raised into the text of its reply, while its line can still be found.
int DescribeError(lua_State* lua) {
  lua_Debug frame{};
  for (int level = 1; frame.currentline <= 0 && lua_getstack(lua, level, &frame) != 0; ++level) {
    lua_getinfo(lua, "l", &frame);
  }
  const bool tagged = lua_istable(lua, 1) && sandbox::PushField(lua, 1, "err") == LUA_TSTRING;
  const BytesView text = lua_isstring(lua, -1) ? TextAt(lua, -1) : "unknown error";
  Push(lua, fmt::format("{}{} script: {}, on @user_script:{}.", tagged ? "" : "ERR ",
                        text.substr(0, kKiB), RunOf(lua).sha, frame.currentline));
  return 1;
}

void SetGlobalList(lua_State* lua, const char* name, Args words) {
  lua_createtable(lua, words.size(), 0);
  for (size_t i = 0; i < words.size(); ++i) {
    Push(lua, words[i]);
    lua_rawseti(lua, -2, i + 1);
  }
  lua_setglobal(lua, name);
}

}  // namespace

std::string Sha1Hex(BytesView text) {
  std::array<uint8_t, SHA_DIGEST_LENGTH> digest{};
  SHA1(reinterpret_cast<const uint8_t*>(text.data()), text.size(), digest.data());
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

int OpenRedisLibrary(lua_State* lua) {
  constexpr luaL_Reg kFunctions[] = {{"call", CallOrRaise},
                                     {"pcall", CallOrReturn},
                                     {"error_reply", ErrorReply},
                                     {"status_reply", StatusReply},
                                     {"sha1hex", Sha1},
                                     {"setresp", SetProtocol},
                                     {"replicate_commands", ReplicateCommands},
                                     {"log", Log},
                                     {}};
  lua_newtable(lua);
  luaL_register(lua, nullptr, kFunctions);
  int level = 0;
  for (const char* name : {"LOG_DEBUG", "LOG_VERBOSE", "LOG_NOTICE", "LOG_WARNING"}) {
    lua_pushinteger(lua, level++);
    lua_setfield(lua, -2, name);
  }
  lua_pushvalue(lua, -1);
  sandbox::Publish(lua, "redis");
  sandbox::Publish(lua, "server");
  return 0;
}

Bytes CallScript(lua_State* lua, std::string_view sha, const Call& call, WriteCheck check_write) {
  const Args keys = CountedKeys(call.args);
  Run run{call, sha, check_write};
  if (!keys.empty()) run.slot = SlotOf(keys[0]);
  lua_pushlightuserdata(lua, &run);
  lua_setfield(lua, LUA_REGISTRYINDEX, kRunName);
  SetGlobalList(lua, "KEYS", keys);
  SetGlobalList(lua, "ARGV", {keys.end(), call.args.end()});
  lua_pushcfunction(lua, DescribeError);
  lua_insert(lua, -2);
  if (lua_pcall(lua, 0, 1, -2) != 0) sandbox::Throw(lua);
  return EncodeResult(lua, call.reply.protocol(), run.protocol);
}

}  // namespace harbor::resp
