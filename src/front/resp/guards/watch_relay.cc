#include "front/resp/guards/watch_relay.h"

#include "core/base/slots.h"

namespace harbor::resp {
namespace {

constexpr Duration kRetryPause = 20ms;

Task<> AwaitNews(Signal& news) { co_await news.WaitFor(kRetryPause); }

}  // namespace

WatchRelay::WatchRelay(LogRouter& router, LostWatches& watches)
    : router_(router), watches_(watches) {
  scope_.Spawn(Run());
}

Task<> WatchRelay::Run() {
  while (true) {
    if (watches_.empty()) co_await watches_.noted().Wait();
    // It listens during the calls, since the client's transaction may be on its way too.
    Gather<void> news;
    news.Add(0, AwaitNews(watches_.noted()));
    news.Add(0, AwaitNews(router_.changed()));
    co_await TellOwners();
    co_await news.Next();
    watches_.DropOld();
  }
}

Task<> WatchRelay::TellOwners() {
  if (!tell_) co_return;
  const auto untold = watches_.Untold([this](uint16_t slot) {
    const View& view = router_.view();
    const NodeId owner = view.OwnerOf(view.LogOf(slot)).node;
    return owner == router_.self() ? NodeId{} : owner;
  });
  Gather<Empty> calls;
  for (const auto& [owner, watches] : untold) {
    calls.Add(Raw(owner), tell_(owner, watches));
  }
  while (const auto call = co_await calls.Next()) {
    const auto owner = static_cast<NodeId>(call->tag);
    if (call->result.ok()) watches_.NoteTold(owner, untold.at(owner));
  }
}

}  // namespace harbor::resp
