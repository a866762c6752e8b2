#include "cli/load/read_back.h"

#include <algorithm>
#include <array>
#include <future>

#include "cli/load/expectation.h"

namespace harbor::load {
namespace {

constexpr size_t kBatchKeys = 2000;
constexpr size_t kSortedKeys = size_t{1} << 22;
constexpr size_t kBatchBytes = 16 * kMiB;
constexpr Duration kSilenceLimit = 5s;
constexpr Duration kRetryPause = 50ms;
constexpr size_t kDefaultThreads = 16;

class LaneReader {
 public:
  LaneReader(Router& router, Client& client, const Plan& plan, const Expectation& expected,
             Duration patience, Control& control, size_t connections)
      : router_(router),
        client_(client),
        plan_(plan),
        expected_(expected),
        patience_(patience),
        control_(control),
        connections_(connections),
        batch_keys_(std::clamp<size_t>(kBatchBytes / plan.value_bytes, 1, kBatchKeys)) {}

  ReadBackResult Run() {
    const LaneRecord& lane = expected_.lane();
    try {
      // Newest first: on a copy that is still catching up, a key seen proves all earlier ones.
      for (uint64_t sequence = lane.sent; sequence-- > 0;) {
        if (!expected_.data().MakesNewKey(sequence)) continue;
        const Key key{Key::Kind::kNew, sequence};
        sequence < expected_.promised() ? QueueInAnyOrder(key) : Queue(key);
      }
      expected_.ForEachOtherKey([this](Key key) { QueueInAnyOrder(key); });
      ReadBatch();
      ReadSorted();
      result_.writes_checked = lane.AcknowledgedBelow(expected_.promised());
    } catch (const Error& error) {
      result_.unreadable.Add(fmt::format("lane {}: {}", lane.id, error.what()));
    }
    return result_;
  }

 private:
  struct Named {
    std::array<char, 24> name;
    Key key;
  };

  void Queue(Key key) {
    batch_.push_back(key);
    if (batch_.size() == batch_keys_) ReadBatch();
  }

  // Keys read in the order of their names share the server's table blocks, which is far quicker.
  void QueueInAnyOrder(Key key) {
    Named& named = unsorted_.emplace_back(Named{.key = key});
    expected_.Name(key).copy(named.name.data(), named.name.size());
    if (unsorted_.size() == kSortedKeys) ReadSorted();
  }

  void ReadSorted() {
    std::ranges::sort(unsorted_, {}, [](const Named& named) {
      return BytesView(named.name.data(), named.name.size());
    });
    const size_t share = std::max(unsorted_.size() / connections_ + 1, kBatchKeys);
    std::vector<std::future<ReadBackResult>> parts;
    for (size_t at = 0; at < unsorted_.size(); at += share) {
      const auto keys = std::span(unsorted_).subspan(at, std::min(share, unsorted_.size() - at));
      parts.push_back(std::async(std::launch::async, [this, keys] { return ReadApart(keys); }));
    }
    for (auto& part : parts) {
      result_.Merge(part.get());
    }
    unsorted_.clear();
  }

  // On a connection of its own.
  ReadBackResult ReadApart(std::span<const Named> keys) const {
    Client client(router_.credentials());
    LaneReader reader(router_, client, plan_, expected_, patience_, control_, 1);
    for (const Named& named : keys) {
      reader.Queue(named.key);
    }
    reader.ReadBatch();
    return reader.result_;
  }

  void ReadBatch() {
    Instant deadline = Now() + patience_;
    while (!batch_.empty()) {
      if (control_.stop) Fail(Fault::kTimeout, "interrupted");
      const size_t before = batch_.size();
      const std::string problem = TryBatch();
      if (batch_.size() < before) deadline = Now() + patience_;
      if (batch_.empty()) break;
      if (Now() > deadline) Fail(Fault::kUnavailable, "{}", problem);
      std::this_thread::sleep_for(kRetryPause);
    }
  }

  // Judges the keys up to the first failure, and describes that.
  std::string TryBatch() {
    Bytes commands;
    for (const Key key : batch_) {
      expected_.AppendRead(key, commands);
    }
    const uint32_t slot = expected_.lane().first_slot;
    const Client::Exchange exchange =
        client_.Send(router_.Owner(slot), commands, batch_.size(), kSilenceLimit);
    const std::vector<Reply>& replies = exchange.replies;
    size_t done = 0;
    for (; done < std::min(replies.size(), batch_.size()) && !replies[done].IsError(); ++done) {
      Judge(batch_[done], replies[done]);
    }
    batch_.erase(batch_.begin(), batch_.begin() + done);
    result_.keys_read += done;
    control_.done += done;
    if (batch_.empty()) return "";
    if (done == replies.size() || !router_.Follow(slot, replies[done])) router_.Doubt();
    return done < replies.size() ? replies[done].Describe() : exchange.failure->what();
  }

  void Judge(Key key, const Reply& found) {
    const Verdict verdict = expected_.Judge(key, found);
    const auto describe = [&] {
      return fmt::format("{} holds {}", expected_.Name(key), found.Describe());
    };
    if (verdict == Verdict::kMissing) result_.missing.Add(describe());
    if (verdict == Verdict::kWrong) result_.wrong.Add(describe());
    if (key.kind != Key::Kind::kNew) return;

    if (verdict == Verdict::kRight) later_write_seen_ = true;
    if (verdict == Verdict::kAbsent && expected_.lane().Acknowledged(key.number)) {
      ++result_.unpromised_absent;
      if (later_write_seen_) result_.gaps.Add(describe());
    }
  }

  Router& router_;
  Client& client_;
  const Plan& plan_;
  const Expectation& expected_;
  const Duration patience_;
  Control& control_;
  const size_t connections_;
  const size_t batch_keys_;
  std::vector<Key> batch_;
  std::vector<Named> unsorted_;
  bool later_write_seen_ = false;
  ReadBackResult result_;
};

}  // namespace

bool ReadBackResult::ok() const {
  return missing.count + wrong.count + gaps.count + unreadable.count == 0;
}

void ReadBackResult::Merge(const ReadBackResult& other) {
  writes_checked += other.writes_checked;
  keys_read += other.keys_read;
  unpromised_absent += other.unpromised_absent;
  missing.Merge(other.missing);
  wrong.Merge(other.wrong);
  gaps.Merge(other.gaps);
  unreadable.Merge(other.unreadable);
}

ReadBackResult ReadBack(Router& router, const Record& record, const ReadBackOptions& options,
                        Control& control) {
  if (record.reads) Fail(Fault::kInvalid, "the record is of a run that wrote nothing");
  record.CheckUnexpired();
  std::vector<ReadBackResult> results(record.lanes.size());
  const size_t wanted = options.threads > 0 ? options.threads : kDefaultThreads;
  const size_t connections = std::max<size_t>(wanted / std::max<size_t>(results.size(), 1), 1);
  std::atomic<size_t> next = 0;
  const auto read_lanes = [&] {
    Client client(router.credentials());
    for (size_t i = next++; i < record.lanes.size(); i = next++) {
      if (!options.share.Has(i)) continue;
      const LaneRecord& lane = record.lanes[i];
      const Expectation expected(record.plan, lane,
                                 options.all_acknowledged ? lane.sent : record.Promised(lane));
      results[i] =
          LaneReader(router, client, record.plan, expected, options.patience, control, connections)
              .Run();
    }
  };
  {
    std::vector<std::jthread> threads;
    while (threads.size() < std::min(wanted, record.lanes.size())) {
      threads.emplace_back(read_lanes);
    }
  }
  ReadBackResult total;
  for (const ReadBackResult& result : results) {
    total.Merge(result);
  }
  return total;
}

}  // namespace harbor::load
