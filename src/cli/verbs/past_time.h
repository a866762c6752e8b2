#pragma once

#include "cli/operate/past_moment.h"

namespace harbor {

// A date in RFC 3339, such as "2027-01-05T13:46:12Z", or an age, such as "10m". Throws kInvalid.
PastTime ParsePastTime(const std::string& text);

// As ParseDuration, but "m" stands for minutes too.
Duration ParseSpan(const std::string& text);

// "2027-01-05T13:46:12.345Z".
std::string Rfc3339Text(WallMs date_ms);

}  // namespace harbor
