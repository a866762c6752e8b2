#include "front/status/words.h"

#include <fmt/chrono.h>

#include <array>

namespace harbor {
namespace {

std::string Scaled(double value, std::string_view unit) {
  constexpr std::array kPrefixes = {"", "k", "M", "G", "T", "P", "E"};
  size_t step = 0;
  for (; value >= 999.5 && step + 1 < kPrefixes.size(); ++step) {
    value /= 1000;
  }
  const int decimals = step > 0 && value < 99.95 ? 1 : 0;
  return fmt::format("{:.{}f} {}{}", value, decimals, kPrefixes[step], unit);
}

}  // namespace

std::string_view NameOf(Role role) {
  switch (role) {
    case Role::kStandby:
      return "standby";
    case Role::kPrimary:
      return "primary";
    case Role::kDeposed:
      return "deposed";
  }
  return "unknown";
}

std::string_view NameOf(Duty duty) {
  switch (duty) {
    case Duty::kServing:
      return "serving";
    case Duty::kDraining:
      return "draining";
    case Duty::kEvicted:
      return "evicted";
  }
  return "unknown";
}

std::string_view NameOf(NodeState state) {
  constexpr std::array kNames = {"up", "suspect", "silent", "down", "evicted"};
  return kNames.at(Raw(state));
}

std::string_view NameOf(Severity severity) {
  constexpr std::array kNames = {"critical", "warning", "note"};
  return kNames.at(Raw(severity));
}

std::string NameOf(Code code) {
  return code.k == 1 ? fmt::format("{}x", code.width()) : fmt::format("rs({},{})", code.k, code.m);
}

std::string CountText(uint64_t count) { return fmt::format("{}", fmt::group_digits(count)); }

std::string CountText(uint64_t count, std::string_view one, std::string_view many) {
  return fmt::format("{} {}", CountText(count), count == 1 ? one : many);
}

std::string SizeText(double bytes) { return Scaled(bytes, "B"); }

std::string LinkRateText(double bytes_per_second) { return Scaled(bytes_per_second * 8, "bit/s"); }

std::string SpanText(int64_t ms) {
  const double seconds = ms / 1000.0;
  if (seconds < 1) return fmt::format("{} ms", ms);
  if (seconds < 10) return fmt::format("{:.1f} s", seconds);
  if (seconds < 120) return fmt::format("{:.0f} s", seconds);
  if (seconds < 2 * 3600) return fmt::format("{:.0f} min", seconds / 60);
  if (seconds < 48 * 3600) return fmt::format("{:.1f} h", seconds / 3600);
  return fmt::format("{:.0f} days", seconds / 86400);
}

std::string TimeText(WallMs time_ms) {
  const std::time_t seconds = time_ms / 1000;
  return fmt::format("{:%F %T}.{:03} UTC", fmt::gmtime(seconds), time_ms % 1000);
}

std::string ListText(const std::vector<std::string>& items, size_t most) {
  const size_t shown = std::min(items.size(), most);
  std::string text = fmt::format("{}", fmt::join(items.begin(), items.begin() + shown, ", "));
  if (shown < items.size()) text += fmt::format(" and {} more", items.size() - shown);
  return text;
}

}  // namespace harbor
