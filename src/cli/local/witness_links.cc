#include "cli/local/witness_links.h"

namespace harbor {
namespace {

class WitnessLinks {
 public:
  explicit WitnessLinks(const LocalPair& pair)
      : pair_(pair), of_primary_(pair.LinkToWitness("primary")), of_dr_(pair.LinkToWitness("dr")) {}

  [[noreturn]] void Run() {
    of_primary_->round_trip_us = of_dr_->round_trip_us = pair_.Link()->round_trip_us.load();
    from_dr_.Relay(pair_.WitnessRoute(), [this](uint16_t caller_port) -> LinkShaper& {
      return IsOfPrimary(caller_port) ? from_primary_ : from_dr_;
    });
    while (true) {
      io_.run();
    }
  }

 private:
  bool IsOfPrimary(uint16_t caller_port) const {
    const std::vector<ProcessId> nodes = pair_.PresentIdsOf(pair_.configs().primary);
    return AnyHasConnection(nodes, caller_port, pair_.WitnessRoute().port);
  }

  const LocalPair& pair_;
  const std::shared_ptr<LinkState> of_primary_;
  const std::shared_ptr<LinkState> of_dr_;
  boost::asio::io_context io_{1};
  LinkShaper from_primary_{io_, *of_primary_};
  LinkShaper from_dr_{io_, *of_dr_};
};

}  // namespace

void ServeWitnessLinks(const LocalPair& pair) { WitnessLinks(pair).Run(); }

}  // namespace harbor
