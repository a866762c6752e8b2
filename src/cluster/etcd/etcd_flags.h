#pragma once

#include <string>
#include <vector>

namespace harbor {

// The flags that make etcd keep MetaStore's contract, as the release of `program` spells them.
// Throws if it does not run, or is too old.
std::vector<std::string> EtcdFlagsFor(const std::string& program);

// The same, given what `etcd --version` printed.
std::vector<std::string> EtcdFlagsForVersion(const std::string& printed);

}  // namespace harbor
