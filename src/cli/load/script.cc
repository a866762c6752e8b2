#include "cli/load/script.h"

#include <algorithm>

#include "cli/load/expectation.h"
#include "core/base/checksum.h"

namespace harbor::load {
namespace {

class Writes : public Script {
 public:
  Writes(const Plan& plan, const LaneRecord& lane)
      : workload_(plan.workload),
        ttl_(std::to_string(plan.ttl_seconds)),
        data_(plan, lane),
        lane_(lane) {
    if (workload_ == Workload::kCounters) counts_.resize(data_.hot_keys());
    if (plan.HasAccounts()) books_.emplace(plan, lane, UINT64_MAX);
  }

  size_t Commands(uint64_t sequence) const override {
    if (const auto payment = data_.PaymentAt(sequence))
      return books_->payments().Commands(*payment);
    return workload_ == Workload::kTransactions || workload_ == Workload::kExpiringHashes ? 4 : 1;
  }

  void Append(uint64_t sequence, Bytes& out) override {
    if (const auto payment = data_.PaymentAt(sequence))
      return books_->payments().Append(*payment, out);
    const std::optional<uint64_t> rank = data_.HotRank(sequence);
    rank ? data_.HotKey(*rank, key_) : data_.NewKey(sequence, key_);
    if (workload_ == Workload::kCounters) return AppendCommand(out, {"INCR", key_});
    data_.Value(sequence, value_);
    switch (workload_) {
      case Workload::kSetNx:
        return AppendCommand(out, {"SET", key_, value_, "NX"});
      case Workload::kHashes:
        return AppendHash(out);
      case Workload::kExpiringHashes:
        AppendCommand(out, {"MULTI"});
        AppendHash(out);
        AppendCommand(out, {"EXPIRE", key_, ttl_});
        return AppendCommand(out, {"EXEC"});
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
    if (const auto payment = data_.PaymentAt(sequence)) return books_->IsRight(*payment, reply);
    switch (workload_) {
      case Workload::kExpiringHashes:
        return reply.items.size() == 2 && reply.items[0].integer == 2 &&
               reply.items[1].integer == 1;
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
  void AppendHash(Bytes& out) const {
    AppendCommand(out, {"HSET", key_, kHashField, value_, "state", "captured"});
  }

  // Only increments with an unknown outcome may make a counter skip.
  bool IsNextCount(uint64_t rank, const Reply& reply) {
    const int64_t skipped = reply.integer - std::exchange(counts_[rank], reply.integer) - 1;
    if (skipped <= 0) return skipped == 0;
    skipped_ += skipped;
    return skipped_ <= lane_.unknown.CountBelow(UINT64_MAX);
  }

  const Workload workload_;
  const Bytes ttl_;
  const Dataset data_;
  const LaneRecord& lane_;
  std::optional<Books> books_;
  std::vector<int64_t> counts_;
  uint64_t skipped_ = 0;
  Bytes key_;
  Bytes value_;
};

class Openings : public Script {
 public:
  Openings(const Plan& plan, const LaneRecord& lane) : payments_(plan, lane) {}

  uint64_t requests() const override { return payments_.openings(); }
  void Append(uint64_t sequence, Bytes& out) override { payments_.AppendOpening(sequence, out); }
  bool IsRight(uint64_t /*sequence*/, const Reply& reply) override { return reply.IsStatus("OK"); }

 private:
  const Payments payments_;
};

class Reads : public Script {
 public:
  Reads(const Record& earlier, const LaneRecord& written)
      : expected_(earlier.plan, written, earlier.Promised(written)) {
    earlier.CheckUnexpired();
    if (earlier.plan.workload == Workload::kAccounts) {
      Fail(Fault::kInvalid, "the record is of a run that only opened accounts");
    }
    if (expected_.promised() == 0) {
      Fail(Fault::kInvalid, "lane {} of the record has no covered write to read", written.id);
    }
  }

  void Append(uint64_t sequence, Bytes& out) override { expected_.AppendRead(Pick(sequence), out); }

  bool IsRight(uint64_t sequence, const Reply& reply) override {
    const Verdict verdict = expected_.Judge(Pick(sequence), reply);
    return verdict == Verdict::kRight || verdict == Verdict::kAbsent;
  }

 private:
  Key Pick(uint64_t sequence) const {
    return expected_.data().KeyOf(Mix(sequence) % expected_.promised());
  }

  const Expectation expected_;
};

class LiveReads : public Script {
 public:
  LiveReads(const Plan& plan, const LaneRecord& reading, const LaneRecord& writing)
      : reading_(reading), writing_(writing), expected_(plan, writing) {}

  // A read that is sent again is a new one.
  void Append(uint64_t sequence, Bytes& out) override {
    begun_.erase(begun_.begin(), begun_.lower_bound(reading_.sent));
    begun_.insert_or_assign(sequence, expected_.Begin(PickWrite(sequence), out));
  }

  bool IsRight(uint64_t sequence, const Reply& reply) override {
    const Verdict verdict = expected_.Judge(begun_.at(sequence), reply);
    return verdict == Verdict::kRight || verdict == Verdict::kAbsent;
  }

 private:
  // A stale answer is likeliest to lack the newest write, so some reads ask for that.
  uint64_t PickWrite(uint64_t sequence) const {
    constexpr uint64_t kNewestOneIn = 8;
    const uint64_t settled = std::max<uint64_t>(writing_.sent, 1);
    return sequence % kNewestOneIn == 0 ? settled - 1 : Mix(sequence) % settled;
  }

  const LaneRecord& reading_;
  const LaneRecord& writing_;
  LiveExpectation expected_;
  std::map<uint64_t, LiveExpectation::Read> begun_;
};

}  // namespace

std::unique_ptr<Script> WriteScript(const Plan& plan, const LaneRecord& lane) {
  if (plan.workload == Workload::kAccounts) return std::make_unique<Openings>(plan, lane);
  return std::make_unique<Writes>(plan, lane);
}

std::unique_ptr<Script> ReadScript(const Record& earlier, const LaneRecord& written) {
  return std::make_unique<Reads>(earlier, written);
}

std::unique_ptr<Script> LiveReadScript(const Plan& plan, const LaneRecord& reading,
                                       const LaneRecord& writing) {
  return std::make_unique<LiveReads>(plan, reading, writing);
}

}  // namespace harbor::load
