#include "cli/migrate/crew.h"

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

#include "core/base/slots.h"

namespace harbor::migrate {
namespace {

constexpr size_t kWorkers = Room::kReaders;
constexpr size_t kBatchKeys = 2048;

}  // namespace

struct Crew::Worker {
  Worker(CopyContext context, std::stop_token stop) : copier(context, std::move(stop)) {}

  Copier copier;
  std::vector<Bytes> batch;
  std::vector<Bytes> changed_streams;
  boost::asio::thread_pool thread{1};
};

Crew::Crew(CopyContext context, std::function<void()> on_wait)
    : spreads_neighbours_(context.source.is_harbor() || context.source.shards().size() > 1),
      on_wait_(std::move(on_wait)) {
  while (workers_.size() < kWorkers) {
    workers_.push_back(std::make_unique<Worker>(context, stop_.get_token()));
  }
}

Crew::~Crew() { stop_.request_stop(); }

// A batch of neighbouring slots goes to few logs. But a cluster may list its keys slot by slot,
// which would then keep only one copier busy.
void Crew::Add(Bytes key, Occasion occasion) {
  const size_t slot = SlotOf(key);
  Worker& worker = *workers_[spreads_neighbours_ ? slot % kWorkers : slot * kWorkers / kSlots];
  occasion_ = occasion;
  worker.batch.push_back(std::move(key));
  if (worker.batch.size() == kBatchKeys) Send(worker);
}

void Crew::Finish() {
  for (const auto& worker : workers_) {
    if (!worker->batch.empty()) Send(*worker);
  }
  WaitForAllBut(0);
}

std::vector<Bytes> Crew::FindChangedStreams() {
  for (const auto& worker : workers_) {
    Start(*worker, [&one = *worker] { one.changed_streams = one.copier.FindChangedStreams(); });
  }
  WaitForAllBut(0);
  std::vector<Bytes> all;
  for (const auto& worker : workers_) {
    std::ranges::move(worker->changed_streams, std::back_inserter(all));
  }
  return all;
}

void Crew::Send(Worker& worker) {
  WaitForAllBut(3 * kWorkers);
  Start(worker, [&worker, keys = std::exchange(worker.batch, {}), occasion = occasion_]() mutable {
    worker.copier.Copy(std::move(keys), occasion);
  });
}

void Crew::Start(Worker& worker, std::function<void()> work) {
  std::packaged_task<void()> task(std::move(work));
  running_.push_back(task.get_future());
  boost::asio::post(worker.thread, [task = std::move(task)]() mutable { task(); });
}

void Crew::WaitForAllBut(size_t count) {
  for (; running_.size() > count; running_.pop_front()) {
    do {
      on_wait_();
    } while (running_.front().wait_for(100ms) == std::future_status::timeout);
    running_.front().get();
  }
}

}  // namespace harbor::migrate
