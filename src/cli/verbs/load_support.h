#pragma once

// What the verbs that generate load have in common.

#include "cli/load/bench.h"
#include "front/config/config.h"

namespace harbor {

// The client ports of a cluster, and the authority to trust if they speak TLS.
std::vector<std::string> ClientAddresses(const Config& config);
std::string ClientAuthority(const Config& config);
// The one in this file, or with no file $HARBOR_PASSWORD, or else none.
std::string ClientPassword(const std::string& file);

// Runs `work`, showing `control.done` as a count of `things`. The first SIGINT or SIGTERM sets
// `control.stop`, and the second ends the process.
void RunInterruptibly(const std::string& label, const std::string& things, load::Control& control,
                      const std::function<void()>& work);

uint64_t FreshSeed();

}  // namespace harbor
