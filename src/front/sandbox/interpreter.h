#pragma once

#include <map>
#include <optional>

#include "front/sandbox/meter.h"

namespace harbor::sandbox {

// A Lua state that runs one script after another, on any thread. A run can change nothing that a
// later one sees, except by seeding math.random.
class Interpreter {
 public:
  // `setup` may Publish further libraries.
  explicit Interpreter(lua_CFunction setup);
  ~Interpreter();
  Interpreter(const Interpreter&) = delete;
  Interpreter& operator=(const Interpreter&) = delete;

  // Runs `work` within the limits. Returns the text of a Lua error, if there is one, and throws
  // what stopped it. Lua swallows exceptions, so `work` must hand its own to Meter::Stop.
  std::optional<Bytes> Run(Meter::Limits& limits, const std::function<void(lua_State*)>& work);

  // For `work`: pushes the source as a function, compiling it only the first time. If it is not
  // valid, pushes why instead and returns false.
  bool PushCompiled(BytesView source);

  // It holds so much that a fresh one would be better.
  bool bloated() const;

 private:
  Meter meter_;
  lua_State* const lua_;
  int environment_ = LUA_NOREF;
  std::map<Bytes, int, std::less<>> compiled_;
  size_t source_bytes_ = 0;
};

}  // namespace harbor::sandbox
