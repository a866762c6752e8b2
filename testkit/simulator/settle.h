#pragma once

// What healthy clusters must reach. Each of these throws Violation if it does not happen in time.

#include "testkit/simulator/deployment.h"

namespace harbor::simulate {

// Tries a task until it succeeds.
void AwaitSuccess(Deployment& deployment, std::string_view what,
                  const std::function<Task<>()>& make_task);

// Tries a request until the log's owner answers it.
Position AwaitAnswer(Deployment& deployment, Site& site, LogId log, Clients::Request request);

// The primary takes a write to each log, every watermark comes to cover it, and every site reads
// back all of its keys.
void AwaitMirrored(Deployment& deployment, Site& primary);

// Every block of every extent is on a serving node, and no node holds anything else.
void AwaitRepaired(Deployment& deployment, Site& site);

// After a checkpoint, each log is trimmed through all that it held before.
void AwaitTrimmed(Deployment& deployment, Site& site);

// All of the above for all sites, with the clients stopped and answered.
void Settle(Deployment& deployment, Site& primary);

}  // namespace harbor::simulate
