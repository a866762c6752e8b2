#include "cli/verbs/filtered_trust.h"

#include <algorithm>

#include "front/config/tls_folder.h"

namespace harbor {
namespace {

bool GetsEveryKey(const Settings& own, const Peer& peer) {
  return peer.filter.Covers(own.kept.value_or(Filter{}));
}

}  // namespace

void TrustAsFilterAllows(const Config& config, const Settings& own, const Peer& peer,
                         std::FILE* out) {
  if (GetsEveryKey(own, peer)) return RestoreTrustIfWhole(config, own, peer, out);
  const bool has_led = peer.name == own.leader || std::ranges::count(own.primaries, peer.name) > 0;
  if (has_led || RightOf(config, peer.name) != PeerRight::kByDefault) return;
  SetRight(config, peer.name, PeerRight::kFiltered);
  fmt::print(
      out,
      "{0} gets only some keys, so {1} trusts it only to receive: promoting it will not stop {1}. "
      "Deploy the TLS folder of {1}.\n",
      peer.name, own.name);
}

void RestoreTrustIfWhole(const Config& config, const Settings& own, const Peer& peer,
                         std::FILE* out) {
  if (!GetsEveryKey(own, peer) || RightOf(config, peer.name) != PeerRight::kFiltered) return;
  SetRight(config, peer.name, PeerRight::kByDefault);
  fmt::print(out, "{0} gets every key, so it may now succeed {1}. Deploy the TLS folder of {1}.\n",
             peer.name, own.name);
}

}  // namespace harbor
