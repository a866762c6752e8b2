#include "cluster/members/domains.h"

#include <set>

namespace harbor {

size_t MostBlocksOn(const std::vector<Member>& nodes, Code code) {
  std::map<std::string, std::set<std::string>> domains;
  for (const Member& node : nodes) {
    domains[node.domain].insert(node.name);
  }
  size_t blocks = 0;
  for (const auto& [domain, names] : domains) {
    blocks += std::min<size_t>(names.size(), code.m);
  }
  return blocks;
}

}  // namespace harbor
