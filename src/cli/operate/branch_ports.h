#pragma once

// Where clients reach a branch.

#include "cli/operate/site.h"

namespace harbor {

// Yields `wanted`, or else the least multiple of ten that keeps the branch's ports clear of those
// of nodes, of other branches and of `taken`. Throws kInvalid if that offset will not do.
uint16_t ChoosePortOffset(const View& view, std::string_view name, std::vector<Address> taken,
                          std::optional<uint16_t> wanted);

// On the nodes that are up, in order.
std::vector<Address> AddressesOf(const View& view, const Branch& branch);

// Throws kRefused if a node cannot listen, since the slot map would then name another's port.
Task<> RequireListening(Site& site, Branch branch);

}  // namespace harbor
