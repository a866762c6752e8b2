#include "cli/verbs/past_time.h"

#include <fmt/chrono.h>

#include <regex>

#include "front/config/units.h"

namespace harbor {
namespace {

// It also takes the form that `harbor status` prints.
std::optional<WallMs> ParseDate(const std::string& text) {
  const std::regex form(R"((\d{4})-(\d\d)-(\d\d)[Tt ]([01]\d|2[0-3]):([0-5]\d):([0-5]\d))"
                        R"((?:\.(\d{1,12}))?(?:[Zz]| UTC|([+-])([01]\d|2[0-3]):([0-5]\d)))");
  std::smatch part;
  if (!std::regex_match(text, part, form)) return std::nullopt;
  const auto number = [&part](size_t i) { return part[i].matched ? std::stoi(part[i]) : 0; };
  const auto day = std::chrono::year(number(1)) / number(2) / number(3);
  if (!day.ok()) return std::nullopt;
  const auto fraction = 1ms * std::stoi((part[7].str() + "000").substr(0, 3));
  const auto zone = (part[8] == "-" ? -1 : 1) * (1h * number(9) + 1min * number(10));
  const auto time = 1h * number(4) + 1min * number(5) + 1s * number(6) + fraction;
  return (std::chrono::sys_days(day).time_since_epoch() + time - zone) / 1ms;
}

}  // namespace

Duration ParseSpan(const std::string& text) {
  return ParseDuration(std::regex_match(text, std::regex(R"([\d.]{1,20}m)")) ? text + "in" : text);
}

PastTime ParsePastTime(const std::string& text) {
  if (const std::optional<WallMs> date_ms = ParseDate(text)) return {.date_ms = date_ms};
  try {
    return {.age = ParseSpan(text)};
  } catch (const Error&) {
    Fail(
        Fault::kInvalid,
        "'{}' is neither a date with a zone, such as 2027-01-05T13:46:12Z, nor an age, such as 10m",
        text);
  }
}

std::string Rfc3339Text(WallMs date_ms) {
  const std::time_t seconds = date_ms / 1000;
  return fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(seconds), date_ms % 1000);
}

}  // namespace harbor
