#pragma once

// What a promotion must pass besides the command's checks, if no operator has asked for it.

#include "node/messages/log_messages.h"

namespace harbor {

// From a disaster until the heir has closed: the witness's silence, a poll, and a look for the
// primary.
constexpr Duration kTimeToClose = 5s;
// That, a lease and an idle log's heartbeat, with room for a second try.
constexpr Duration kLeastMaxLoss = 15s;

// Throws kRefused if a log may have lost what it confirmed. A site that is put back to a snapshot
// looks as after a power cut, and only its source can tell them apart.
void RequireNoArrears(std::span<const LogDescription> logs);

// Throws kRefused unless the logs hold every key, and the policy allows what they may lack. The
// heir cannot tell when the primary stopped, so that is all from their ends until `until_fenced`
// from now.
void RequireWithinPolicy(const FailoverPolicy& policy, std::span<const LogDescription> logs,
                         Duration until_fenced);

}  // namespace harbor
