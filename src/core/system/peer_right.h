#pragma once

// What a peer may do is a line in the file of its authority. Readers of PEM pass over that line.

#include "core/base/types.h"

namespace harbor {

enum class PeerRight : uint8_t {
  kByDefault,  // It may lead, since it was added as a whole copy or as a source.
  kFiltered,   // It only receives, since it was added with a filter.
  // An operator chose these, so no change of a filter alters them.
  kLead,
  kReceive,
  kWitness,  // It is no cluster, and calls nobody.
};

constexpr bool OnlyReceives(PeerRight right) {
  return right == PeerRight::kFiltered || right == PeerRight::kReceive ||
         right == PeerRight::kWitness;
}

PeerRight RightIn(BytesView pem);
// The same certificates, with this right in the place of any other.
Bytes WithRight(BytesView pem, PeerRight right);

}  // namespace harbor
