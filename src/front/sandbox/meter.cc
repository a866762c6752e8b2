#include "front/sandbox/meter.h"

#include <algorithm>
#include <cstdlib>
#include <ctime>
#include <utility>

#include "core/base/error.h"

namespace harbor::sandbox {
namespace {

// Few, since one instruction may compare or copy megabytes.
constexpr size_t kInstructionsPerCheck = 100;
constexpr size_t kBytesPerCheck = 16 * kMiB;
constexpr uint32_t kAllocationsPerCheck = 32;
constexpr size_t kRoomStepBytes = 64 * kKiB;

Duration ThreadCpuTime() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::floor<Duration>(1s * time.tv_sec + 1ns * time.tv_nsec);
}

}  // namespace

void* Meter::Allocate(void* self, void* block, size_t old_size, size_t new_size) {
  Meter& meter = *static_cast<Meter*>(self);
  if (new_size > old_size && !meter.MayGrow(new_size - old_size)) return nullptr;
  meter.heap_bytes_ += new_size - old_size;
  meter.largest_bytes_ = std::max(meter.largest_bytes_, new_size);
  if (new_size == 0) {
    std::free(block);
    return nullptr;
  }
  void* moved = std::realloc(block, new_size);
  HARBOR_CHECK(moved != nullptr);
  return moved;
}

Meter& Meter::Of(lua_State* lua) {
  void* self = nullptr;
  lua_getallocf(lua, &self);
  return *static_cast<Meter*>(self);
}

void Meter::Start(lua_State* lua, Limits& limits) {
  lua_ = lua;
  limits_ = &limits;
  counted_until_ = std::chrono::steady_clock::now();
  cpu_origin_ = ThreadCpuTime() - limits.spent;
  start_bytes_ = heap_bytes_;
  largest_bytes_ = 1;
  allowed_bytes_ = 0;
  PlanCollection();
}

std::exception_ptr Meter::Finish() {
  lua_sethook(lua_, nullptr, 0, 0);
  limits_ = nullptr;
  return std::exchange(stopped_, nullptr);
}

void Meter::Check() {
  CountTime();
  if (stopped_) Stop(stopped_);
}

void Meter::ThrowIfStopped() {
  CountTime();
  if (stopped_) std::rethrow_exception(stopped_);
}

void Meter::Held::Add(size_t bytes) {
  meter_.Admit(bytes);
  if (meter_.stopped_) meter_.Stop(meter_.stopped_);
  meter_.held_bytes_ += bytes;
  bytes_ += bytes;
}

void Meter::Stop(std::exception_ptr why) {
  Halt(std::move(why));
  lua_pushnil(lua_);
  Throw(lua_);
}

void Meter::Hook(lua_State* lua, lua_Debug* /*event*/) {
  Meter& meter = Of(lua);
  meter.Check();
  if (!meter.collection_due_) return;
  lua_gc(lua, LUA_GCCOLLECT, 0);
  meter.PlanCollection();
}

// Lua's collector falls far behind large strings, and garbage would then use up the limit.
void Meter::PlanCollection() {
  collect_at_bytes_ = heap_bytes_ + heap_bytes_ / 2 + kMiB;
  collection_due_ = false;
  HookAfter(std::clamp<size_t>(kBytesPerCheck / largest_bytes_, 1, kInstructionsPerCheck));
}

void Meter::HookAfter(int instructions) {
  lua_sethook(lua_, Hook, LUA_MASKCOUNT | LUA_MASKCALL, instructions);
}

void Meter::Halt(std::exception_ptr why) {
  if (!stopped_) stopped_ = std::move(why);
  HookAfter(1);
}

void Meter::CountTime() {
  const auto step = std::chrono::floor<Duration>(std::chrono::steady_clock::now() - counted_until_);
  counted_until_ += step;
  // One slow read, or a pause of the machine, is not the script's fault. Its own work is.
  limits_->spent += std::min(step, limits_->time / 10);
  if (step > limits_->time / 10) {
    limits_->spent = std::max(limits_->spent, ThreadCpuTime() - cpu_origin_);
  }
  if (limits_->spent <= limits_->time || stopped_) return;
  Halt(std::make_exception_ptr(
      Error(Fault::kTimeout, fmt::format("script exceeded the limit of {} ms, and changed nothing",
                                         limits_->time / 1ms))));
}

void Meter::Admit(size_t more_bytes) {
  if (more_bytes > kRoomStepBytes || ++allocations_ % kAllocationsPerCheck == 0) CountTime();
  const size_t bytes = heap_bytes_ - std::min(heap_bytes_, start_bytes_) + held_bytes_ + more_bytes;
  if (bytes <= allowed_bytes_ || stopped_) return;
  try {
    limits_->allow(bytes + kRoomStepBytes);
    allowed_bytes_ = bytes + kRoomStepBytes;
  } catch (...) {
    Halt(std::current_exception());
  }
}

bool Meter::MayGrow(size_t more_bytes) {
  if (limits_ == nullptr) return true;
  Admit(more_bytes);
  if (heap_bytes_ + more_bytes > collect_at_bytes_ && !std::exchange(collection_due_, true)) {
    HookAfter(1);
  }
  // Even lenient code must end: colliding strings can make one call quadratic.
  return !stopped_ || (lenient_ && limits_->spent <= 2 * limits_->time);
}

}  // namespace harbor::sandbox
