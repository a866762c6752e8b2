#include "cli/operate/branch_ports.h"

#include <cstring>

#include "core/system/host_port.h"
#include "node/branches/branch_router.h"

namespace harbor {
namespace {

constexpr uint32_t kOffsetStep = 10;

std::vector<Member> NodesThatAreUp(const View& view) {
  std::vector<Member> nodes;
  for (const auto& [id, member] : view.members) {
    if (member.Alive()) nodes.push_back(member);
  }
  return nodes;
}

}  // namespace

uint16_t ChoosePortOffset(const View& view, std::string_view name, std::vector<Address> taken,
                          std::optional<uint16_t> wanted) {
  std::set<uint32_t> client_ports;
  for (const auto& [id, member] : view.members) {
    if (member.duty == Duty::kEvicted) continue;
    client_ports.insert(ParseHostPort(member.client_address).port);
    taken.insert(taken.end(),
                 {member.address, member.link_address, member.client_address, member.http_address});
  }
  std::set<uint32_t> used;
  for (const Address& address : taken) {
    used.insert(ParseHostPort(address).port);
  }
  for (const Branch& other : view.settings.branches.all) {
    for (const uint32_t port : client_ports) {
      if (other.name != name) used.insert(port + other.port_offset);
    }
  }
  uint32_t offset = wanted.value_or(kOffsetStep);
  for (; !client_ports.empty() && *client_ports.rbegin() + offset <= UINT16_MAX;
       offset += kOffsetStep) {
    const auto clash = std::ranges::find_if(
        client_ports, [&](uint32_t port) { return used.contains(port + offset); });
    if (clash == client_ports.end()) return offset;
    if (!wanted) continue;
    Fail(Fault::kInvalid, "--port-offset {} gives port {}, which the cluster or a branch uses",
         offset, *clash + offset);
  }
  Fail(Fault::kInvalid, "an offset of {} gives ports above {}", offset, UINT16_MAX);
}

std::vector<Address> AddressesOf(const View& view, const Branch& branch) {
  std::vector<Address> addresses;
  for (const Member& node : NodesThatAreUp(view)) {
    addresses.push_back(branch.AddressBeside(node.client_address));
  }
  std::ranges::sort(addresses, [](const Address& one, const Address& other) {
    return strverscmp(one.c_str(), other.c_str()) < 0;
  });
  return addresses;
}

Task<> RequireListening(Site& site, Branch branch) {
  const std::vector<Member> nodes = NodesThatAreUp(site.view());
  const auto answers = co_await site.CallEach(nodes, CheckBranchPort{branch.number});
  for (size_t i = 0; i < nodes.size(); ++i) {
    if (!answers[i].Is(Fault::kIo)) continue;
    Fail(Fault::kRefused, "{}: {}; free that port, or give another --port-offset", nodes[i].name,
         answers[i].error().what());
  }
}

}  // namespace harbor
