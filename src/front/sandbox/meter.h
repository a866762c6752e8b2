#pragma once

#include <exception>
#include <functional>

#include "front/sandbox/lua.h"

namespace harbor::sandbox {

// Keeps an interpreter within its time and memory. Once a run is stopped, each further instruction
// and call fails, so pcall cannot keep it going.
class Meter {
 public:
  struct Limits {
    Duration time;
    // Counts on from earlier runs that share the limit.
    Duration& spent;
    // Is told how much memory the run is about to hold, and throws to stop it.
    std::function<void(size_t bytes)> allow;
  };

  // Memory outside Lua's heap, which counts as the run's while this lives.
  class Held {
   public:
    explicit Held(lua_State* lua) : meter_(Of(lua)) {}
    ~Held() { meter_.held_bytes_ -= bytes_; }
    Held(const Held&) = delete;
    Held& operator=(const Held&) = delete;

    // Raises a Lua error if there is no room.
    void Add(size_t bytes);

   private:
    Meter& meter_;
    size_t bytes_ = 0;
  };

  // Lua's allocator. The meter must outlive the state.
  static void* Allocate(void* self, void* block, size_t old_size, size_t new_size);
  static Meter& Of(lua_State* lua);

  void Start(lua_State* lua, Limits& limits);
  // Returns what stopped the run, if anything did. Past the time limit, that is a kTimeout.
  std::exception_ptr Finish();

  // These raise a Lua error if the run must stop.
  void Check();
  [[noreturn]] void Stop(std::exception_ptr why);

  // Throws what stops the run, if anything does. For C++ code that a Lua error must not unwind.
  void ThrowIfStopped();

  // While it is set, allocations succeed. For C code that would leak if one failed.
  void set_lenient(bool lenient) { lenient_ = lenient; }
  size_t heap_bytes() const { return heap_bytes_; }

 private:
  static void Hook(lua_State* lua, lua_Debug* event);
  void HookAfter(int instructions);
  void PlanCollection();
  void Halt(std::exception_ptr why);
  void CountTime();
  void Admit(size_t more_bytes);
  bool MayGrow(size_t more_bytes);

  lua_State* lua_ = nullptr;
  Limits* limits_ = nullptr;  // During a run.
  std::chrono::steady_clock::time_point counted_until_;
  Duration cpu_origin_{};  // The thread's CPU time, had nothing been spent.
  std::exception_ptr stopped_;
  size_t largest_bytes_ = 1;  // Of this run's allocations.
  size_t heap_bytes_ = 0;
  size_t held_bytes_ = 0;
  size_t start_bytes_ = 0;
  size_t allowed_bytes_ = 0;
  size_t collect_at_bytes_ = 0;
  bool collection_due_ = false;
  uint32_t allocations_ = 0;
  bool lenient_ = false;
};

}  // namespace harbor::sandbox
