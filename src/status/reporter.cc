#include "status/reporter.h"

namespace harbor {

Reporter::Reporter(Core& core) : core_(core) {
  core.server().Handle<GetNodeReading>(
      [self = std::weak_ptr(self_)](GetNodeReading) { return AnswerReading(self); });
  core.server().Handle<GetNodeView>([&core](GetNodeView) { return AnswerView(core); });
  scope_.Spawn(Sample());
}

NodeReading Reporter::Read() {
  return {.status = core_.Status(),
          .time_ms = WallNow(),
          .rates = meter_.rates(),
          .fill_rate = meter_.fill_rate(),
          .rebuild = meter_.rebuild()};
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
    meter_.Record(core_.Status(), Now(), WallNow());
    co_await Sleep(1s);
  }
}

}  // namespace harbor
