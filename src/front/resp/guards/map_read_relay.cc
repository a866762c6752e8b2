#include "front/resp/guards/map_read_relay.h"

namespace harbor::resp {
namespace {

// After a handoff every client asks at once.
constexpr Duration kPause = 200ms;

}  // namespace

void MapReadRelay::Connect(Tell tell) {
  tell_ = std::move(tell);
  scope_.Spawn(Run());
}

void MapReadRelay::NoteRead(uint64_t sender, const SlotMap& map) {
  if (!tell_) return;
  if (std::exchange(untold_.primary, map.cluster) != map.cluster) untold_.reads.clear();
  untold_.reads[sender] = {map.owners.begin(), map.owners.end()};
  noted_.Notify();
}

Task<> MapReadRelay::Run() {
  while (true) {
    if (untold_.reads.empty()) co_await noted_.Wait();
    const ReportMapReads report = std::exchange(untold_, {});
    // It is not sent again, since a late report would pass for a newer read.
    std::ignore = co_await Try(tell_(report));
    co_await Sleep(kPause);
  }
}

}  // namespace harbor::resp
