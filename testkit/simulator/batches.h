#pragma once

#include "mirror/messages.h"
#include "testkit/world/fabric.h"

namespace harbor::simulate {

// Whether a message is a batch, for a sink or a lander, or the answer to one.
inline bool IsOfBatch(const sim::Fabric::Message& message) {
  return message.method == Batch::kMethod || message.method == Land::kMethod;
}

// The log whose entries a request ships, if it does.
inline std::optional<LogId> LogShippedBy(const sim::Fabric::Message& message) {
  if (!IsOfBatch(message) || message.reply != nullptr) return std::nullopt;
  if (message.method == Land::kMethod) return Unpack<Land>(message.request).route.log;
  return Unpack<Batch>(message.request).route.log;
}

}  // namespace harbor::simulate
