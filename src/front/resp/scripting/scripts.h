#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "front/resp/jobs/command.h"
#include "front/resp/scripting/shown_time.h"

struct lua_State;

namespace harbor::sandbox {
class Interpreter;
}

namespace harbor::resp {

struct Script {
  // Throws a Rejection if it is too long, or begins with a bad "#!" line.
  explicit Script(BytesView text);

  std::string sha;
  Bytes source;  // Without that line's text.
  bool no_writes = false;
};

// The scripts that a node knows, and the interpreters that run them. For any thread.
class Scripts {
 public:
  explicit Scripts(Duration time_limit);
  ~Scripts();

  // Forgets those that were used longest ago, if there are too many.
  void Add(std::shared_ptr<const Script> script);
  // Null if it is not known.
  std::shared_ptr<const Script> Find(BytesView sha);
  void Clear();

  // Throws a Rejection, and forgets the script, if it does not compile.
  void Compile(const Script& script);
  // Runs it for an EVAL or the like.
  // Throws as any command does, but leaves it to the caller to undo the script's changes.
  void Run(const Script& script, const Call& call, WriteCheck check_write);

  ShownTime& shown_time() { return shown_time_; }

 private:
  using Recent = std::list<std::shared_ptr<const Script>>;

  void Execute(const Script& script, Duration& spent, std::function<void(size_t)> allow,
               const std::function<void(lua_State*)>& work);
  void Forget(const std::string& sha);
  void Erase(Recent::iterator place);

  const Duration time_limit_;
  ShownTime shown_time_;
  std::mutex mutex_;
  Recent recent_;  // The latest first.
  std::map<std::string_view, Recent::iterator> by_sha_;
  size_t bytes_ = 0;
  std::vector<std::unique_ptr<sandbox::Interpreter>> idle_;
};

}  // namespace harbor::resp
