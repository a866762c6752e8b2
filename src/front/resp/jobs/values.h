#pragma once

// What string, hash and key commands share. Bad values throw Redis's Rejections.

#include "front/resp/jobs/command.h"

namespace harbor::resp {

inline int64_t AddOrReject(int64_t value, int64_t increment) {
  int64_t sum = 0;
  if (__builtin_add_overflow(value, increment, &sum)) {
    Reject("ERR increment or decrement would overflow");
  }
  return sum;
}

// Nothing, unless all of the text is one number.
std::optional<long double> ParseFloat(BytesView text);
long double FloatArg(BytesView text);
// The sum, as it is stored and shown.
Bytes AddFloats(long double value, long double increment);

// These answer PING and TIME, for clients and for scripts.
void ReplyPing(Args args, Reply& reply);
void ReplyTime(int64_t date_us, Reply& reply);

// How a command states an expiry.
struct TimeUnit {
  int64_t milliseconds;
  bool from_now;
};

constexpr TimeUnit kInSeconds = {1000, true};
constexpr TimeUnit kInMilliseconds = {1, true};
constexpr TimeUnit kAtSecond = {1000, false};
constexpr TimeUnit kAtMillisecond = {1, false};

[[noreturn]] inline void RejectExpiry(const Call& call) {
  Reject("ERR invalid expire time in '{}' command", Lower(call.args[0]));
}

// The deadline that a command has stated. Throws kUnavailable for a date that cannot be placed yet.
inline Deadline DeadlineOf(const Call& call, int64_t amount, TimeUnit unit) {
  const LogTime& time = call.data.time();
  WallMs stated_ms = 0;
  WallMs at_ms = 0;
  if (__builtin_mul_overflow(amount, unit.milliseconds, &stated_ms) ||
      __builtin_add_overflow(stated_ms, unit.from_now ? time.now_ms : time.ahead_of_date_ms,
                             &at_ms)) {
    RejectExpiry(call);
  }
  if (!unit.from_now) time.RequireSureOfDate(stated_ms);
  // 0 would mean never.
  return time.At(std::max<WallMs>(at_ms, 1));
}

inline bool HasPassed(const Call& call, Deadline stated) {
  return stated.IsReachedBy(call.data.time().now_ms);
}

}  // namespace harbor::resp
