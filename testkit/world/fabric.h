#pragma once

#include <array>
#include <map>
#include <set>

#include "core/runtime/rpc.h"
#include "testkit/world/sim_loop.h"

namespace harbor::sim {

class SimNetwork;

// A machine's place on the network.
struct Host {
  std::string name;
  std::string site;
  size_t number = 0;
  bool powered = true;    // If not, it is silent.
  bool isolated = false;  // Cut off from all other machines and from etcd.
  SimNetwork* network = nullptr;
  std::string ip = name;  // Where it is reached now.
};

struct LinkConditions {
  Duration latency = 100us;  // One way.
  Duration jitter = 200us;
  uint64_t bytes_per_second = 0;  // Shared by all traffic from one site to another; 0 is unlimited.
  // Chances for each message.
  double loss = 0;
  double duplication = 0;
  double reordering = 0;  // Delayed by up to `reordering_delay`, while later messages pass it.
  Duration reordering_delay = 50ms;
};

// The wires between all machines.
class Fabric {
 public:
  struct Message {
    const Host& from;
    const Host& to;
    std::string_view method;
    BytesView request;
    Result<Bytes>* reply;  // Null for a request.
  };

  struct Fate {
    bool lost = false;
    Duration delay{};
  };

  Fabric(Scheduler& scheduler, SimLoop& loop) : scheduler_(scheduler), loop_(loop) {}

  LinkConditions within_site;
  LinkConditions between_sites{.latency = 20ms, .jitter = 1ms};
  // Sees each message as it is sent. It must not stop a machine there and then: use World::After.
  std::function<Fate(const Message&)> intercept;

  // Pairs of sites, of which the first trusts the second only to receive.
  std::set<std::pair<std::string, std::string>> receivers;
  // Pairs of sites, of which the first is trusted under the name of the second too.
  std::set<std::pair<std::string, std::string>> namesakes;
  const std::set<std::string>& sites() const { return sites_; }

  // Each side is the name of a machine or of a site. Some messages caught by a cut are lost, and
  // others arrive after it heals, as TCP would have it.
  void CutOneWay(const std::string& from, const std::string& to) { cuts_.emplace(from, to); }
  void Cut(const std::string& one, const std::string& other);
  // Also ends isolation.
  void Heal();

  Host& AddHost(std::string name, std::string site);
  // Ignores the port. Null if there is no such machine.
  Host* Find(std::string_view address);
  void SwapAddresses(std::string_view one, std::string_view other);
  // Runs `arrive` when the message arrives: perhaps never, perhaps twice.
  void Carry(const Message& message, Priority priority, Loop::Callback arrive);

 private:
  bool IsCut(const Host& from, const Host& to) const;
  void Deliver(const Host& from, const Host& to, Instant when, Loop::Callback arrive);

  Scheduler& scheduler_;
  SimLoop& loop_;
  std::map<std::string, Host, std::less<>> hosts_;
  std::set<std::string> sites_;
  std::map<std::string, Host*, std::less<>> by_ip_;
  std::set<std::pair<std::string, std::string>> cuts_;
  std::map<std::tuple<size_t, size_t, Priority>, Instant> last_arrival_;
  std::map<std::pair<std::string, std::string>, Instant> link_busy_until_;
};

}  // namespace harbor::sim
