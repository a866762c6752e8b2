#pragma once

#include "core/base/types.h"

namespace harbor {

struct HostPort {
  std::string host;
  uint16_t port = 0;
};

// Takes "host:port" or "[IPv6 address]:port". Throws kInvalid.
HostPort ParseHostPort(std::string_view address);

}  // namespace harbor
