#include "cli/load/commit_watcher.h"

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>

namespace harbor::load {
namespace {

// A node that is killed takes its untold commits with it, so a busy one is asked often.
constexpr Duration kBusyInterval = 50ms;
constexpr Duration kQuietInterval = 250ms;
constexpr Duration kLongestSilence = 10s;
// Two machines' clocks drift apart by less than one part in this many.
constexpr int kDriftDivisor = 10'000;

}  // namespace

class CommitWatcher::NodeWatch {
 public:
  NodeWatch(CommitWatcher& watcher, std::string address)
      : watcher_(watcher), address_(std::move(address)) {}

  void Tick() {
    if (Now() < due_) return;
    // Either an answer is long overdue, or there is no connection.
    if (awaited_ || !connection_) return Connect();
    Ask();
  }

 private:
  void Connect() {
    since_us_ = 0;
    best_trip_ = kLongestSilence;
    Await();
    connection_.emplace(
        *watcher_.io_, watcher_.standby_.credentials, address_,
        Connection::Handlers{.on_ready = [this] { Ask(); },
                             .on_replies = [this](auto& replies) { OnAnswer(replies.at(0)); },
                             .on_failure = [this](const Error& error) { OnFailure(error); }});
  }

  void Await() {
    awaited_ = true;
    asked_at_ = Now();
    due_ = asked_at_ + kLongestSilence;
  }

  void Ask() {
    Await();
    AppendCommand(connection_->output(),
                  {"HARBOR.COMMITS", std::to_string(since_us_), std::to_string(watcher_.part_),
                   std::to_string(watcher_.parts_)});
    connection_->Flush();
  }

  void OnAnswer(const Reply& reply) {
    if (reply.IsError()) {
      Fail(reply.MayPass() ? Fault::kUnavailable : Fault::kRefused, "{}", reply.Describe());
    }
    since_us_ = reply.At(0).AsInteger();
    CompareClocks(Duration(since_us_));
    for (size_t i = 1; i < reply.items.size(); i += 4) {
      const auto log = watcher_.logs_.find(reply.At(i).AsInteger());
      if (log == watcher_.logs_.end()) continue;
      log->second->NoteCommit(reply.At(i + 1).AsInteger(), reply.At(i + 2).AsInteger(),
                              Duration(reply.At(i + 3).AsInteger()) + offset_);
    }
    awaited_ = false;
    due_ = asked_at_ + (reply.items.size() > 1 ? kBusyInterval : kQuietInterval);
  }

  // The quickest round trip bounds the node's clock best.
  void CompareClocks(Duration node_time) {
    const Duration trip = Now() - asked_at_;
    if (trip > best_trip_ + (asked_at_ - compared_at_) / kDriftDivisor) return;
    best_trip_ = trip;
    compared_at_ = asked_at_;
    offset_ = asked_at_ + trip / 2 - watcher_.start_ - node_time;
  }

  void OnFailure(const Error& error) {
    if (error.fault() == Fault::kRefused) {
      watcher_.refusal_ = Error(Fault::kRefused, fmt::format("cannot measure exposure on {}: {}",
                                                             address_, error.what()));
    }
    connection_.reset();
    due_ = Now() + kQuietInterval;
  }

  CommitWatcher& watcher_;
  const std::string address_;
  std::optional<Connection> connection_;
  bool awaited_ = false;
  Instant due_;
  Instant asked_at_;
  int64_t since_us_ = 0;  // By the node's clock.

  Duration offset_{};  // From the node's clock to the run's time.
  Duration best_trip_{};
  Instant compared_at_;
};

CommitWatcher::CommitWatcher(Standby standby, uint32_t part, uint32_t parts,
                             std::map<uint32_t, Exposure*> logs, Instant start,
                             std::atomic<bool>& stop_run)
    : standby_(std::move(standby)),
      part_(part),
      parts_(parts),
      logs_(std::move(logs)),
      start_(start),
      io_(std::make_unique<boost::asio::io_context>(1)) {
  for (const std::string& address : standby_.nodes) {
    nodes_.push_back(std::make_unique<NodeWatch>(*this, address));
  }
  thread_ = std::jthread([this, &stop_run](const std::stop_token& stop) {
    const auto busy = boost::asio::make_work_guard(*io_);
    while (!stop.stop_requested() && !refusal_) {
      for (const auto& node : nodes_) {
        node->Tick();
      }
      io_->run_for(kBusyInterval / 5);
    }
    if (refusal_) stop_run = true;
  });
}

CommitWatcher::~CommitWatcher() = default;

void CommitWatcher::Finish() {
  std::this_thread::sleep_for(kQuietInterval + kBusyInterval);
  thread_ = {};
  if (refusal_) throw *refusal_;
}

}  // namespace harbor::load
