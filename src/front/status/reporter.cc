#include "front/status/reporter.h"

#include <spdlog/spdlog.h>

#include "core/system/link_tcp.h"

namespace harbor {

Reporter::Reporter(Core& core, std::function<WallMs()> certificate_expiry)
    : core_(core), certificate_expiry_(std::move(certificate_expiry)) {
  core.server().Handle<GetNodeReading>(
      [self = std::weak_ptr(self_)](GetNodeReading) { return AnswerReading(self); });
  core.server().Handle<GetNodeView>([&core](GetNodeView) { return AnswerView(core); });
  scope_.Spawn(Sample());
}

NodeReading Reporter::Read() {
  const ClusterClock& clock = core_.cluster().clock();
  NodeReading reading{.status = core_.Status(),
                      .time_ms = clock.Civil(),
                      .rates = meter_.rates(),
                      .fill_rate = meter_.fill_rate(),
                      .rebuild = meter_.rebuild(),
                      .certificate_expiry_ms = certificate_expiry_
                                                   ? std::optional(certificate_expiry_())
                                                   : std::nullopt};
  reading.processes = DigestOfProcesses(core_.cluster().view());
  reading.links.emplace();
  for (const auto& [peer, tcp] : LinkTcps()) {
    reading.links->push_back(
        {peer, tcp.retransmitted_packets, tcp.lacks_bbr, tcp.small_connections > 0});
  }
  if (!clock.agreed()) return reading;
  reading.clock_ahead_ms = WallNow() - clock.Civil();
  if (clock.Peer()) {
    // Of several, one that is behind matters most: it makes the next outage seem longer.
    const MsRange peers = clock.PeersAheadOfDate();
    reading.peer_ahead_ms = ClocksAgree(peers.least_ms, 0) ? peers.most_ms : peers.least_ms;
  }
  return reading;
}

Task<NodeReading> Reporter::AnswerReading(std::weak_ptr<Reporter*> reporter) {
  if (reporter.expired()) Fail(Fault::kUnavailable, "the node is stopping");
  co_return (*reporter.lock())->Read();
}

Task<GetNodeView::Reply> Reporter::AnswerView(Core& core) {
  GetNodeView::Reply records;
  for (const auto& [key, record] : core.cluster().view().records()) {
    records.push_back(record);
  }
  co_return records;
}

Task<> Reporter::Sample() {
  while (true) {
    const NodeReading reading = Read();
    meter_.Record(reading.status, Now(), reading.time_ms);
    const Code code = core_.cluster().settings().code;
    for (const std::string& line : complaints_.Review(reading, code, Now())) {
      spdlog::error("{}", line);
    }
    co_await Sleep(1s);
  }
}

}  // namespace harbor
