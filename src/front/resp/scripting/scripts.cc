#include "front/resp/scripting/scripts.h"

#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>

#include "front/resp/scripting/script_api.h"
#include "front/sandbox/interpreter.h"

namespace harbor::resp {
namespace {

constexpr size_t kMaxScriptBytes = kMiB;
constexpr size_t kMaxKnownBytes = 16 * kMiB;
constexpr size_t kBytesPerScript = 256;
constexpr size_t kMaxIdleInterpreters = 8;
// A run needs nothing from the node's budget for so much.
constexpr size_t kFreeBytes = kMiB;
constexpr size_t kMaxCompilerBytes = 32 * kMiB;

std::vector<std::string> Split(BytesView text, const char* separators) {
  std::vector<std::string> words;
  boost::split(words, text, boost::is_any_of(separators));
  std::erase(words, "");
  return words;
}

// Returns whether the line forbids writes. Redis's other flags allow things that Harbor never does.
bool ParseShebang(BytesView line) {
  const std::vector<std::string> words = Split(line, " \t\r");
  if (words[0] != "#!lua")
    Reject("ERR Unexpected engine in script shebang: {}", Quotable(words[0]));
  bool no_writes = false;
  for (const BytesView word : std::span(words).subspan(1)) {
    if (!word.starts_with("flags=")) Reject("ERR Unknown lua shebang option: {}", Quotable(word));
    for (const std::string& flag : Split(word.substr(word.find('=') + 1), ",")) {
      no_writes |= flag == "no-writes";
      if (flag != "no-writes" && flag != "allow-oom" && flag != "allow-stale" &&
          flag != "allow-cross-slot-keys") {
        Reject("ERR Unexpected flag in script shebang: {}", Quotable(flag));
      }
    }
  }
  return no_writes;
}

}  // namespace

Script::Script(BytesView text) {
  if (text.size() > kMaxScriptBytes) throw Abort("ERR script exceeds the limit of 1 MiB");
  sha = Sha1Hex(text);
  if (text.starts_with("#!")) {
    const size_t end = text.find('\n');
    if (end > kKiB) Reject("ERR Invalid script shebang");
    no_writes = ParseShebang(text.substr(0, end));
    text.remove_prefix(end);
  }
  source = text;
}

Scripts::Scripts(Duration time_limit) : time_limit_(time_limit) {}
Scripts::~Scripts() = default;

void Scripts::Add(std::shared_ptr<const Script> script) {
  const std::lock_guard lock(mutex_);
  if (const auto found = by_sha_.find(script->sha); found != by_sha_.end()) {
    return recent_.splice(recent_.begin(), recent_, found->second);
  }
  bytes_ += script->source.size() + kBytesPerScript;
  recent_.push_front(std::move(script));
  by_sha_[recent_.front()->sha] = recent_.begin();
  while (bytes_ > kMaxKnownBytes) {
    Erase(std::prev(recent_.end()));
  }
}

std::shared_ptr<const Script> Scripts::Find(BytesView sha) {
  const std::string name = Lower(Quotable(sha));
  const std::lock_guard lock(mutex_);
  const auto found = by_sha_.find(name);
  if (found == by_sha_.end()) return nullptr;
  recent_.splice(recent_.begin(), recent_, found->second);
  return recent_.front();
}

void Scripts::Forget(const std::string& sha) {
  const std::lock_guard lock(mutex_);
  if (const auto found = by_sha_.find(sha); found != by_sha_.end()) Erase(found->second);
}

void Scripts::Clear() {
  const std::lock_guard lock(mutex_);
  by_sha_.clear();
  recent_.clear();
  bytes_ = 0;
}

void Scripts::Erase(Recent::iterator place) {
  bytes_ -= (*place)->source.size() + kBytesPerScript;
  by_sha_.erase((*place)->sha);
  recent_.erase(place);
}

// Calls `work` with the compiled script on the stack.
void Scripts::Execute(const Script& script, Duration& spent, std::function<void(size_t)> allow,
                      const std::function<void(lua_State*)>& work) {
  std::unique_ptr<sandbox::Interpreter> interpreter;
  if (const std::lock_guard lock(mutex_); !idle_.empty()) {
    interpreter = std::move(idle_.back());
    idle_.pop_back();
  }
  if (!interpreter) interpreter = std::make_unique<sandbox::Interpreter>(OpenRedisLibrary);
  sandbox::Meter::Limits limits{time_limit_, spent, std::move(allow)};
  // One that is stopped by a limit is not used again.
  const std::optional<Bytes> error = interpreter->Run(limits, [&](lua_State* lua) {
    if (interpreter->PushCompiled(script.source)) return work(lua);
    Forget(script.sha);
    sandbox::Push(lua, "ERR Error compiling script (new function): ");
    lua_insert(lua, -2);
    lua_concat(lua, 2);
    sandbox::Throw(lua);
  });
  if (const std::lock_guard lock(mutex_);
      !interpreter->bloated() && idle_.size() < kMaxIdleInterpreters) {
    idle_.push_back(std::move(interpreter));
  }
  if (error) throw Rejection(error->empty() ? "ERR unknown error" : *error);
}

void Scripts::Compile(const Script& script) {
  Duration spent{};
  const auto allow = [](size_t bytes) {
    if (bytes > kMaxCompilerBytes) Fail(Fault::kInvalid, "script takes too much memory to compile");
  };
  Execute(script, spent, allow, [](lua_State* /*lua*/) {});
}

void Scripts::Run(const Script& script, const Call& call, WriteCheck check_write) {
  // Beyond the free part, a script's memory is borrowed as room for its reply would be.
  const auto allow = [&](size_t bytes) {
    if (bytes <= kFreeBytes) return;
    if (bytes > call.limits.After(call.data.read_sizes()).reply) {
      Fail(Fault::kInvalid,
           "script exceeded the limit of memory (storage.memory), and changed nothing");
    }
    try {
      call.reply.Reserve(bytes - kFreeBytes);
    } catch (const Error&) {
      Fail(Fault::kInvalid,
           "script exceeded the limit of memory (max_reply_size), and changed nothing");
    }
  };
  Bytes reply;
  Execute(script, call.script_time, allow,
          [&](lua_State* lua) { reply = CallScript(lua, script.sha, call, check_write); });
  call.reply.Encoded(reply);
}

}  // namespace harbor::resp
