#include "core/system/keepalive.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

namespace harbor {

void KeepAlive(int socket, Duration patience) {
  constexpr int kQuietSeconds = 60;
  constexpr int kSecondsPerProbe = 10;
  const auto set = [socket](int level, int name, int value) {
    setsockopt(socket, level, name, &value, sizeof value);
  };
  set(IPPROTO_TCP, TCP_KEEPIDLE, kQuietSeconds);
  set(IPPROTO_TCP, TCP_KEEPINTVL, kSecondsPerProbe);
  set(IPPROTO_TCP, TCP_KEEPCNT, static_cast<int>(patience / (kSecondsPerProbe * 1s)));
  set(SOL_SOCKET, SO_KEEPALIVE, 1);
}

}  // namespace harbor
