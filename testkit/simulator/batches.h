#pragma once

#include "mirror/link/bundler.h"
#include "testkit/world/fabric.h"

namespace harbor::simulate {

// Whether a message is a batch, for a sink or a lander, or the answer to one.
inline bool IsOfBatch(const sim::Fabric::Message& message) {
  return message.method == Batch::kMethod || message.method == Land::kMethod;
}

inline bool ShipsEntries(const sim::Fabric::Message& message) {
  return IsOfBatch(message) && message.reply == nullptr;
}

// Whether a request ships entries of this log, and perhaps of others.
inline bool ShipsEntriesOf(LogId log, const sim::Fabric::Message& message) {
  if (!ShipsEntries(message)) return false;
  if (message.method == Batch::kMethod) return Unpack<Batch>(message.request).route.log == log;
  return std::ranges::count(BatchesIn(Unpack<Land>(message.request)), log, &LandingBatch::log) > 0;
}

// Where the first batch for a lander begins, in a request or its answer.
inline Position FirstLandingIn(const sim::Fabric::Message& message) {
  return BatchesIn(Unpack<Land>(message.request)).at(0).chunk.first;
}

}  // namespace harbor::simulate
