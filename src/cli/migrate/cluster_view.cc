#include "cli/migrate/cluster_view.h"

#include <sstream>

#include "cli/migrate/server_info.h"

namespace harbor::migrate {
namespace {

bool HasFlag(const std::string& flags, const std::string& flag) {
  return ("," + flags + ",").find("," + flag + ",") != std::string::npos;
}

uint32_t SizeOf(const std::string& range) {
  const size_t dash = range.find('-');
  return dash == std::string::npos ? 1 : NumberAt(range, dash + 1) - NumberAt(range) + 1;
}

}  // namespace

// A line is "ID ADDRESS@BUS FLAGS PRIMARY PING PONG EPOCH LINK SLOTS...".
ClusterView ParseClusterView(const std::string& server, const std::string& nodes) {
  ClusterView view;
  std::istringstream lines(nodes);
  for (std::string line; getline(lines, line);) {
    std::istringstream words(line);
    std::string id, address, flags, epoch, unused;
    words >> id >> address >> flags >> unused >> unused >> unused >> epoch >> unused;
    address = address.substr(0, address.find('@'));
    if (HasFlag(flags, "slave") || HasFlag(flags, "fail")) view.replicas.push_back(address);
    const bool is_own = HasFlag(flags, "myself") && HasFlag(flags, "master");
    if (is_own) std::tie(view.own_id, view.own_epoch) = std::tie(id, epoch);
    for (std::string range; words >> range;) {
      if (range.starts_with('[')) Fail(Fault::kUnavailable, "{} is moving a slot", server);
      if (HasFlag(flags, "fail") || HasFlag(flags, "fail?")) {
        Fail(Fault::kUnavailable, "{} is out of touch with {}", server, address);
      }
      view.slots_by_id[id] += " " + range;
      if (is_own) view.own_slots += SizeOf(range);
    }
  }
  if (view.own_id.empty()) Fail(Fault::kUnavailable, "{} has failed over", server);
  return view;
}

}  // namespace harbor::migrate
