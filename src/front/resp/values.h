#pragma once

// What string, hash and key commands share. Bad values throw Redis's Rejections.

#include "front/resp/command.h"

namespace harbor::resp {

inline std::string_view TypeName(Transaction::Type type) {
  if (type == Transaction::Type::kNone) return "none";
  return type == Transaction::Type::kString ? "string" : "hash";
}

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
void ReplyTime(WallMs now_ms, Reply& reply);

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

// A deadline that a command has stated.
struct Expiry {
  WallMs at_ms = 0;  // 0 is never.
  bool from_now = false;

  // Throws kUnavailable if only clocks that are in doubt say so. Deleting the key could lose it,
  // and storing the date would leave it unreadable.
  bool HasPassed(const Call& call) const {
    if (at_ms == 0 || at_ms > call.data.now_ms()) return false;
    if (from_now || at_ms <= call.data.now_ms() - call.data.doubted_ms) return true;
    Fail(Fault::kUnavailable,
         "that date may not have passed: the site has just booted and no peer has confirmed its "
         "clocks; use DEL, or try again in two minutes");
  }
  // Call it once the key has this deadline.
  void NoteLife(const Call& call, BytesView key) const {
    from_now ? call.data.NoteLife(key, at_ms) : call.data.NoteDate(key, at_ms);
  }
};

inline Expiry ExpiryTime(const Call& call, int64_t amount, TimeUnit unit) {
  WallMs when = 0;
  if (__builtin_mul_overflow(amount, unit.milliseconds, &when) ||
      __builtin_add_overflow(when, unit.from_now ? call.data.now_ms() : call.data.ahead_of_date_ms,
                             &when)) {
    RejectExpiry(call);
  }
  // 0 would mean never.
  return {std::max<WallMs>(when, 1), unit.from_now};
}

}  // namespace harbor::resp
