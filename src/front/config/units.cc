#include "front/config/units.h"

#include <arpa/inet.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <regex>
#include <span>

#include "core/system/host_port.h"

namespace harbor {
namespace {

struct Unit {
  std::string_view name;
  uint64_t scale;
};

// Largest first, which is the order that printing prefers.
constexpr Unit kSizeUnits[] = {
    {"TiB", 1024 * kGiB},
    {"TB", 1'000'000'000'000},
    {"GiB", kGiB},
    {"GB", 1'000'000'000},
    {"MiB", kMiB},
    {"MB", 1'000'000},
    {"KiB", kKiB},
    {"kB", 1'000},
    {"B", 1},
    {"", 1},
};
constexpr Unit kBitUnits[] = {{"Gbit", 125'000'000}, {"Mbit", 125'000}, {"kbit", 125}};
constexpr Unit kTimeUnits[] = {
    {"d", 86'400'000'000}, {"h", 3'600'000'000}, {"min", 60'000'000},
    {"s", 1'000'000},      {"ms", 1'000},        {"us", 1},
};

// Leaves room to add a time to the clock, or a few sizes together.
constexpr double kLargestValue = 1e17;
constexpr size_t kMaxNameLength = 63;
constexpr unsigned kMaxCodeWidth = 32;

std::string Lowered(std::string_view text) {
  std::string lowered(text);
  std::ranges::transform(lowered, lowered.begin(), [](unsigned char c) { return std::tolower(c); });
  return lowered;
}

std::optional<uint64_t> ParseScaled(std::string_view text, std::span<const Unit> units) {
  double number = 0;
  const char* end = text.data() + text.size();
  const auto parsed = std::from_chars(text.data(), end, number, std::chars_format::fixed);
  if (parsed.ec != std::errc()) return std::nullopt;
  std::string_view name(parsed.ptr, end);
  if (name.starts_with(' ')) name.remove_prefix(1);

  for (const Unit& unit : units) {
    if (Lowered(unit.name) != Lowered(name)) continue;
    const double value = number * static_cast<double>(unit.scale);
    // Zero often means no limit.
    const bool rounds_to_zero = value > 0 && value < 0.5;
    if (value >= 0 && value <= kLargestValue && !rounds_to_zero) return std::llround(value);
  }
  return std::nullopt;
}

std::string ScaledText(uint64_t value, std::span<const Unit> units) {
  if (value == 0) return "0";
  const auto unit = std::ranges::find_if(units, [&](Unit u) { return value % u.scale == 0; });
  return fmt::format("{}{}", value / unit->scale, unit->name);
}

bool IsNameLetter(unsigned char c) {
  return std::isalnum(c) != 0 || c == '.' || c == '-' || c == '_';
}

bool IsPlainWord(std::string_view text) {
  return !text.empty() && std::isalnum(static_cast<unsigned char>(text[0])) != 0 &&
         std::ranges::all_of(text, IsNameLetter);
}

}  // namespace

uint64_t ParseSize(std::string_view text) {
  if (const auto bytes = ParseScaled(text, kSizeUnits)) return *bytes;
  Fail(Fault::kInvalid, "'{}' is not a size, such as 512KiB, 64MiB or 8TB", text);
}

uint64_t ParseRate(std::string_view text) {
  const std::string_view amount = text.ends_with("/s") ? text.substr(0, text.size() - 2) : text;
  if (const auto bytes = ParseScaled(amount, kSizeUnits)) {
    if (!amount.ends_with('b')) return *bytes;
    Fail(Fault::kInvalid,
         "'{}' could mean bits or bytes; write bits as in 100Mbit/s, and bytes as in 100MB/s",
         text);
  }
  if (const auto bytes = ParseScaled(amount, kBitUnits)) return *bytes;
  Fail(Fault::kInvalid, "'{}' is not a rate, such as 8MiB/s or 100Mbit/s", text);
}

Duration ParseDuration(std::string_view text) {
  if (text == "0") return Duration::zero();
  if (const auto micros = ParseScaled(text, kTimeUnits)) return Duration(*micros);
  Fail(Fault::kInvalid, "'{}' is not a time with a unit, such as 250ms, 30s, 10min, 12h or 7d",
       text);
}

uint64_t ParseCount(std::string_view text) {
  uint64_t count = 0;
  const char* end = text.data() + text.size();
  const auto parsed = std::from_chars(text.data(), end, count);
  if (parsed.ec != std::errc() || parsed.ptr != end) {
    Fail(Fault::kInvalid, "'{}' is not a whole number", text);
  }
  return count;
}

Code ParseCode(std::string_view text) {
  const std::string lowered = Lowered(text);
  std::smatch match;
  int k = 0;
  int m = 0;
  if (std::regex_match(lowered, match, std::regex(R"((\d{1,2})x)"))) {
    k = 1;
    m = std::stoi(match[1]) - 1;
  } else if (std::regex_match(lowered, match, std::regex(R"(rs\((\d{1,2}), ?(\d{1,2})\))"))) {
    k = std::stoi(match[1]);
    m = std::stoi(match[2]);
  }
  if (k < 1 || m < 1 || std::cmp_greater(k + m, kMaxCodeWidth)) {
    Fail(Fault::kInvalid,
         "'{}' is not a code, such as 3x or rs(10,4), with some redundancy and at most {} blocks",
         text, kMaxCodeWidth);
  }
  return {static_cast<uint8_t>(k), static_cast<uint8_t>(m)};
}

Role ParseRole(std::string_view text) {
  if (Lowered(text) == "primary") return Role::kPrimary;
  if (Lowered(text) == "standby") return Role::kStandby;
  Fail(Fault::kInvalid, "'{}' is not a role: use primary or standby", text);
}

Access ParseAccess(std::string_view text) {
  for (const Access access : {Access::kReadOnly, Access::kReadWrite, Access::kAdmin}) {
    if (Lowered(text) == AccessText(access)) return access;
  }
  Fail(Fault::kInvalid, "'{}' is not a level of access: use read-only, read-write or admin", text);
}

uint16_t ParsePort(std::string_view text) {
  const uint64_t port = ParseCount(text);
  if (port < 1 || port > UINT16_MAX) Fail(Fault::kInvalid, "{} is not a port (1 to 65535)", port);
  return port;
}

std::string SizeText(uint64_t bytes) { return ScaledText(bytes, kSizeUnits); }

std::string DurationText(Duration time) { return ScaledText(time.count(), kTimeUnits); }

std::string CodeText(Code code) {
  if (code.k == 1) return fmt::format("{}x", code.width());
  return fmt::format("rs({},{})", code.k, code.m);
}

std::string_view AccessText(Access access) {
  constexpr std::string_view kNames[] = {"none", "read-only", "read-write", "admin"};
  return kNames[Raw(access)];
}

std::string ParseName(std::string_view text) {
  if (!IsPlainWord(text) || text.size() > kMaxNameLength) {
    Fail(Fault::kInvalid,
         "'{}' is not a name: use up to {} letters, digits, '.', '-' and '_', starting with a "
         "letter or digit",
         text, kMaxNameLength);
  }
  return std::string(text);
}

std::string ParseHost(std::string_view text) {
  std::string host(text);
  in6_addr ipv6{};
  if (!IsPlainWord(host) && inet_pton(AF_INET6, host.c_str(), &ipv6) != 1) {
    Fail(Fault::kInvalid, "'{}' is not a host name or an IP address", text);
  }
  if (host == "0.0.0.0" || host == "::") {
    Fail(Fault::kInvalid, "'{}' is not an address that others can connect to", text);
  }
  return host;
}

std::string ParseListenHost(std::string_view text) {
  return text == "0.0.0.0" || text == "::" ? std::string(text) : ParseHost(text);
}

Address ParseAddress(std::string_view text) {
  const HostPort parts = ParseHostPort(text);
  if (parts.port == 0) Fail(Fault::kInvalid, "'{}' has port 0", text);
  ParseHost(parts.host);
  return Address(text);
}

}  // namespace harbor
