#include "front/resp/jobs/values.h"

#include <cctype>
#include <cerrno>
#include <cmath>
#include <cstdio>
#include <cstdlib>

namespace harbor::resp {
namespace {

// Enough for the largest long double, written out.
constexpr size_t kMaxFloatBytes = 5 * kKiB;

}  // namespace

std::optional<long double> ParseFloat(BytesView text) {
  if (text.empty() || text.size() >= kMaxFloatBytes || isspace(static_cast<uint8_t>(text[0]))) {
    return std::nullopt;
  }
  const std::string terminated(text);
  char* end = nullptr;
  errno = 0;
  const long double value = strtold(terminated.c_str(), &end);
  const bool out_of_range = errno == ERANGE && (std::isinf(value) || value == 0);
  if (end != terminated.c_str() + text.size() || out_of_range || std::isnan(value)) {
    return std::nullopt;
  }
  return value;
}

long double FloatArg(BytesView text) {
  const std::optional<long double> value = ParseFloat(text);
  if (!value) Reject("ERR value is not a valid float");
  return *value;
}

Bytes AddFloats(long double value, long double increment) {
  const long double sum = value + increment;
  if (!std::isfinite(sum)) Reject("ERR increment would produce NaN or Infinity");
  char digits[kMaxFloatBytes];
  BytesView text(digits, snprintf(digits, sizeof digits, "%.17Lf", sum));
  text = text.substr(0, text.find_last_not_of('0') + 1);
  text.remove_suffix(text.ends_with('.'));
  return Bytes(text == "-0" ? "0" : text);
}

void ReplyPing(Args args, Reply& reply) {
  if (args.size() > 2) RejectArity("ping");
  args.size() == 2 ? reply.Bulk(args[1]) : reply.Status("PONG");
}

void ReplyTime(int64_t date_us, Reply& reply) {
  reply.Array(2);
  reply.Bulk(fmt::to_string(date_us / 1'000'000));
  reply.Bulk(fmt::to_string(date_us % 1'000'000));
}

}  // namespace harbor::resp
