#include "core/system/host_port.h"

#include <charconv>

#include "core/base/error.h"

namespace harbor {

HostPort ParseHostPort(std::string_view address) {
  const size_t colon = address.rfind(':');
  if (colon != std::string_view::npos) {
    std::string_view host = address.substr(0, colon);
    if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
    uint16_t port = 0;
    const char* end = address.data() + address.size();
    const auto parsed = std::from_chars(address.data() + colon + 1, end, port);
    if (!host.empty() && parsed.ec == std::errc() && parsed.ptr == end) {
      return {std::string(host), port};
    }
  }
  Fail(Fault::kInvalid, "\"{}\" is not an address of the form host:port", address);
}

}  // namespace harbor
