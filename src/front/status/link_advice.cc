#include "front/status/link_advice.h"

#include <set>

#include "front/status/words.h"

namespace harbor {
namespace {

struct DetoursToPeer {
  std::vector<std::string> cut_off;  // Nodes of this cluster.
  std::set<std::string> unreached;   // Nodes of the peer.
  std::set<std::string> missing_them;
};

std::string Listed(const std::set<std::string>& names) {
  return ListText({names.begin(), names.end()});
}

std::list<Advice> AdviseOnTcp(const Report& report) {
  std::set<std::string> without_bbr;
  std::set<std::string> narrow_peers;
  for (const NodeReport& node : report.nodes) {
    for (const LinkReading& link : node.links) {
      if (link.lacks_bbr && report.role.Is<roles::Primary>()) without_bbr.insert(node.name);
      if (link.has_small_packets) narrow_peers.insert(link.peer);
    }
  }
  std::list<Advice> advice;
  if (!without_bbr.empty()) {
    advice.push_back(
        {Severity::kNote, "bbr",
         fmt::format("The kernel refuses BBR to {}, so lost packets would slow shipping.",
                     Listed(without_bbr)),
         "Load tcp_bbr, and add bbr to net.ipv4.tcp_allowed_congestion_control."});
  }
  if (!narrow_peers.empty()) {
    advice.push_back({Severity::kNote, "small-packets",
                      fmt::format("Large packets to {} were lost, so small ones are sent.",
                                  Listed(narrow_peers)),
                      "Lower the MTU of the route to that site, or let its ICMP through."});
  }
  return advice;
}

}  // namespace

std::list<Advice> AdviseOnLink(const Report& report) {
  std::map<std::string, DetoursToPeer> peers;
  for (const NodeReport& node : report.nodes) {
    for (const DetourStatus& detour : node.detours) {
      DetoursToPeer& peer = peers[detour.peer];
      if (detour.unreached.empty()) {
        peer.cut_off.push_back(node.name);
      } else {
        peer.unreached.insert(detour.unreached);
        peer.missing_them.insert(node.name);
      }
    }
  }
  std::list<Advice> advice = AdviseOnTcp(report);
  for (const auto& [name, peer] : peers) {
    if (!peer.cut_off.empty()) {
      advice.push_back({Severity::kWarning, "detour",
                        fmt::format("{} cannot reach {}, so other nodes here pass the calls on.",
                                    ListText(peer.cut_off), name),
                        "Check the routes and firewall rules between them."});
    }
    if (!peer.unreached.empty()) {
      advice.push_back(
          {Severity::kWarning, "detour",
           fmt::format(
               "{} of {} cannot be reached from {}, so other nodes there pass the calls on.",
               Listed(peer.unreached), name, Listed(peer.missing_them)),
           "Check the routes and firewall rules between them."});
    }
  }
  return advice;
}

}  // namespace harbor
