#pragma once

#include <map>

#include "core/base/pack.h"

namespace harbor {

// What the authority that signed a certificate is trusted for.
enum class Trust : uint8_t {
  kNone,
  kReceiver,     // Another cluster, which may be shipped to, but may neither fill nor depose this.
  kPeerCluster,  // Another cluster, which may also ship to this one, and succeed it.
  kOwnCluster,
};

// The authority that signed the other end's certificate, as this cluster knows it.
struct Signer {
  Trust trust = Trust::kNone;
  // For each cluster whose authority is known by name, whether this is it.
  std::map<std::string, bool> is_of;

  // If no authority has that name, as when their files were named by hand, any that may lead can.
  bool MaySpeakFor(const std::string& cluster) const {
    // Clusters may share an authority.
    if (trust == Trust::kOwnCluster) return true;
    const auto named = is_of.find(cluster);
    return named != is_of.end() ? named->second : trust == Trust::kPeerCluster;
  }
  // For the name that a caller gives itself. Throws kRefused.
  void RequireSpeaksFor(const std::string& cluster) const {
    if (MaySpeakFor(cluster)) return;
    Fail(Fault::kRefused, "the peer does not trust this certificate for the name {}", cluster);
  }
  HARBOR_FIELDS(trust, is_of);
};

}  // namespace harbor
