#include "load/read_back.h"

#include <algorithm>

#include "load/expectation.h"

namespace harbor::load {
namespace {

constexpr size_t kBatchKeys = 2000;
constexpr size_t kBatchBytes = 16 * kMiB;
constexpr Duration kSilenceLimit = 5s;
constexpr Duration kRetryPause = 50ms;
constexpr size_t kDefaultThreads = 16;

class LaneReader {
 public:
  LaneReader(Router& router, Client& client, const Plan& plan, const Expectation& expected,
             Duration patience, Control& control)
      : router_(router),
        client_(client),
        expected_(expected),
        patience_(patience),
        control_(control),
        batch_keys_(std::clamp<size_t>(kBatchBytes / plan.value_bytes, 1, kBatchKeys)) {}

  ReadBackResult Run() {
    const LaneRecord& lane = expected_.lane();
    try {
      // Newest first: on a copy that is still catching up, a key seen proves all earlier ones.
      for (uint64_t sequence = lane.sent; sequence-- > 0;) {
        if (expected_.data().MakesNewKey(sequence)) Queue({.hot = false, .number = sequence});
      }
      for (uint64_t rank = 0; rank < expected_.data().hot_keys(); ++rank) {
        if (expected_.WasWritten(rank)) Queue({.hot = true, .number = rank});
      }
      ReadBatch();
      result_.writes_checked = lane.AcknowledgedBelow(expected_.promised());
    } catch (const Error& error) {
      result_.unreadable.Add(fmt::format("lane {}: {}", lane.id, error.what()));
    }
    return result_;
  }

 private:
  struct Key {
    bool hot;
    uint64_t number;  // A rank, or a sequence number.
  };

  const Bytes& NameOf(Key key) {
    const Dataset& data = expected_.data();
    key.hot ? data.HotKey(key.number, name_) : data.NewKey(key.number, name_);
    return name_;
  }

  void Queue(Key key) {
    batch_.push_back(key);
    if (batch_.size() == batch_keys_) ReadBatch();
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
      expected_.data().AppendRead(NameOf(key), commands);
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
    using Verdict = Expectation::Verdict;
    const Verdict verdict =
        key.hot ? expected_.OfHotKey(key.number, found) : expected_.OfNewKey(key.number, found);
    const auto describe = [&] { return fmt::format("{} holds {}", NameOf(key), found.Describe()); };
    if (verdict == Verdict::kMissing) result_.missing.Add(describe());
    if (verdict == Verdict::kWrong) result_.wrong.Add(describe());
    if (key.hot) return;

    if (verdict == Verdict::kRight) later_write_seen_ = true;
    if (verdict == Verdict::kAbsent && expected_.lane().Acknowledged(key.number)) {
      ++result_.unpromised_absent;
      if (later_write_seen_) result_.gaps.Add(describe());
    }
  }

  Router& router_;
  Client& client_;
  const Expectation& expected_;
  const Duration patience_;
  Control& control_;
  const size_t batch_keys_;
  std::vector<Key> batch_;
  Bytes name_;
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
  std::vector<ReadBackResult> results(record.lanes.size());
  std::atomic<size_t> next = 0;
  const auto read_lanes = [&] {
    Client client(router.credentials());
    for (size_t i = next++; i < record.lanes.size(); i = next++) {
      if (!options.share.Has(i)) continue;
      const LaneRecord& lane = record.lanes[i];
      const Expectation expected(record.plan, lane,
                                 options.all_acknowledged ? lane.sent : record.Promised(lane));
      results[i] =
          LaneReader(router, client, record.plan, expected, options.patience, control).Run();
    }
  };
  {
    const size_t wanted = options.threads > 0 ? options.threads : kDefaultThreads;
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
