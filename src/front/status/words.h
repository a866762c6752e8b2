#pragma once

// Figures as people read them.

#include "front/status/report.h"

namespace harbor {

std::string_view NameOf(Role role);
std::string_view NameOf(Duty duty);
std::string_view NameOf(NodeState state);
std::string_view NameOf(Severity severity);
std::string NameOf(Code code);

// "1,234,567".
std::string CountText(uint64_t count);
// "1 log", "2 logs".
std::string CountText(uint64_t count, std::string_view one, std::string_view many);
// "1.5 GB".
std::string SizeText(double bytes);
// "120 Mbit/s".
std::string LinkRateText(double bytes_per_second);
// "44 ms", "3.2 s", "12 min", "4.5 h".
std::string SpanText(int64_t ms);
// "2027-01-05 13:46:12.345 UTC".
std::string TimeText(WallMs time_ms);
// "a, b, c and 7 more".
std::string ListText(const std::vector<std::string>& items, size_t most = 4);

}  // namespace harbor
