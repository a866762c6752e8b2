#pragma once

#include "front/status/report.h"
#include "node/messages/keyring_messages.h"

namespace harbor {

using NodeRings = std::map<std::string, Result<HeldKeys>>;  // By the node's name.

// Has the nodes that answered the survey read their key rings again, if the cluster is encrypted.
// Leaves out those that are silent now.
Task<NodeRings> AskForRings(Network& network, const Survey& survey);

// Adds what is wrong with them to the report's advice. It needs no key.
void AdviseOnRings(const NodeRings& rings, Report& report);

}  // namespace harbor
