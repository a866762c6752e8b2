#pragma once

#include "log/owner/served_log.h"

namespace harbor::resp {

using Process = std::pair<NodeId, Incarnation>;

// The next live node, which keeps copies of what this one knows of its clients.
inline std::optional<Process> NextLiveProcess(const LogRouter& router) {
  const auto& members = router.view().members;
  const auto self = members.find(router.self());
  if (self == members.end()) return std::nullopt;
  for (auto next = self;;) {
    if (++next == members.end()) next = members.begin();
    if (next == self) return std::nullopt;
    if (next->second.up) return Process(next->first, next->second.incarnation);
  }
}

}  // namespace harbor::resp
