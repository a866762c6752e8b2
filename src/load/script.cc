#include "load/script.h"

#include <algorithm>

#include "base/checksum.h"
#include "load/expectation.h"

namespace harbor::load {
namespace {

class Writes : public Script {
 public:
  Writes(const Plan& plan, const LaneRecord& lane)
      : workload_(plan.workload), data_(plan, lane), lane_(lane) {
    if (workload_ == Workload::kCounters) counts_.resize(data_.hot_keys());
  }

  size_t commands() const override { return workload_ == Workload::kTransactions ? 4 : 1; }

  void Append(uint64_t sequence, Bytes& out) override {
    const std::optional<uint64_t> rank = data_.HotRank(sequence);
    rank ? data_.HotKey(*rank, key_) : data_.NewKey(sequence, key_);
    if (workload_ == Workload::kCounters) return AppendCommand(out, {"INCR", key_});
    data_.Value(sequence, value_);
    switch (workload_) {
      case Workload::kSetNx:
        return AppendCommand(out, {"SET", key_, value_, "NX"});
      case Workload::kHashes:
        return AppendCommand(out, {"HSET", key_, kHashField, value_, "state", "captured"});
      case Workload::kTransactions:
        AppendCommand(out, {"MULTI"});
        AppendCommand(out, {"SET", key_, value_});
        data_.NewKey(sequence, key_);
        AppendCommand(out, {"SET", key_, value_});
        return AppendCommand(out, {"EXEC"});
      default:
        return AppendCommand(out, {"SET", key_, value_});
    }
  }

  bool IsRight(uint64_t sequence, const Reply& reply) override {
    switch (workload_) {
      case Workload::kCounters:
        return IsNextCount(*data_.HotRank(sequence), reply);
      case Workload::kHashes:
        return reply.Is(Reply::Kind::kInteger) &&
               (reply.integer == 2 || (reply.integer == 0 && !data_.MakesNewKey(sequence)));
      case Workload::kTransactions:
        return reply.items.size() == 2 && reply.items[0].IsStatus("OK") &&
               reply.items[1].IsStatus("OK");
      default:
        return reply.IsStatus("OK");
    }
  }

 private:
  // Only increments with an unknown outcome may make a counter skip.
  bool IsNextCount(uint64_t rank, const Reply& reply) {
    const int64_t skipped = reply.integer - std::exchange(counts_[rank], reply.integer) - 1;
    if (skipped <= 0) return skipped == 0;
    skipped_ += skipped;
    return skipped_ <= lane_.unknown.CountBelow(UINT64_MAX);
  }

  const Workload workload_;
  const Dataset data_;
  const LaneRecord& lane_;
  std::vector<int64_t> counts_;
  uint64_t skipped_ = 0;
  Bytes key_;
  Bytes value_;
};

class Reads : public Script {
 public:
  Reads(const Record& earlier, const LaneRecord& written)
      : expected_(earlier.plan, written, earlier.Promised(written)) {
    if (expected_.promised() == 0) {
      Fail(Fault::kInvalid, "lane {} of the record has no covered write to read", written.id);
    }
  }

  void Append(uint64_t sequence, Bytes& out) override {
    const Dataset& data = expected_.data();
    const uint64_t write = Pick(sequence);
    data.MakesNewKey(write) ? data.NewKey(write, key_) : data.HotKey(*data.HotRank(write), key_);
    data.AppendRead(key_, out);
  }

  bool IsRight(uint64_t sequence, const Reply& reply) override {
    const Dataset& data = expected_.data();
    const uint64_t write = Pick(sequence);
    const Expectation::Verdict verdict = data.MakesNewKey(write)
                                             ? expected_.OfNewKey(write, reply)
                                             : expected_.OfHotKey(*data.HotRank(write), reply);
    return verdict == Expectation::Verdict::kRight || verdict == Expectation::Verdict::kAbsent;
  }

 private:
  uint64_t Pick(uint64_t sequence) const { return Mix(sequence) % expected_.promised(); }

  const Expectation expected_;
  Bytes key_;
};

}  // namespace

std::unique_ptr<Script> WriteScript(const Plan& plan, const LaneRecord& lane) {
  return std::make_unique<Writes>(plan, lane);
}

std::unique_ptr<Script> ReadScript(const Record& earlier, const LaneRecord& written) {
  return std::make_unique<Reads>(earlier, written);
}

}  // namespace harbor::load
