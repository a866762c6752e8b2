#include "cluster/members/records/first_settings.h"

#include <algorithm>

#include "cluster/members/records/role_transition.h"
#include "core/runtime/signal.h"

namespace harbor {

Settings FirstSettings(Settings initial, std::vector<std::string> trusted) {
  initial.version = 1;
  initial.id = ClusterId{Random() | 1};
  for (const Peer& peer : initial.peers) {
    if (std::ranges::count(trusted, peer.name) == 0) trusted.push_back(peer.name);
  }
  return Transition(initial, role_events::Create{std::move(trusted)});
}

}  // namespace harbor
