// Sends a real standby log the probes, batches and seed pieces that the input describes. Most are
// nearly right, so that they get past the first checks. The sink may refuse any of them, but its
// log must stay open and readable, and must be the same for its next owner.

#include <fuzzer/FuzzedDataProvider.h>
#include <spdlog/spdlog.h>

#include "log/state/rows.h"
#include "mirror/sink/sink.h"
#include "testkit/fakes/log_rig.h"

namespace harbor {
namespace {

constexpr Reign kReign{ClusterId{2}, 1};

class Source {
 public:
  Source(FuzzedDataProvider& input, const OpenLog& open_log) : input_(input), open_log_(open_log) {}

  Probe NextProbe() {
    return Damaged(
        Probe{Way(), Near(end().position), TermAt(end().position).id, Text(), {Text()}, Offered()});
  }

  Batch NextBatch() {
    const Position first = Near(end().position + 1);
    Bytes entries;
    do {
      AppendEntry(entries, (Near(end().time_ms) + 1) & INT64_MAX, Effects());
    } while (input_.ConsumeBool());
    Run run{.first = first, .last = first - 1, .entries = entries};
    for (BytesView rest = entries; const auto entry = TakeEntry(rest);) {
      if (++run.last == first) run.first_time_ms = entry->time_ms;
      run.last_time_ms = entry->time_ms;
    }
    return Damaged(Batch{Way(), open_log_.state().history.IdAt(first - 1), TermAt(first), Keys(),
                         static_cast<int64_t>(Near(0)),
                         input_.ConsumeBool() ? CompressedChunk(run) : PlainChunk(run), Offered()});
  }

  SeedRows NextPiece() {
    Rows rows;
    while (input_.ConsumeBool()) {
      const auto kind =
          input_.PickValueInArray({RowKind::kField, RowKind::kHash, RowKind::kString});
      rows.emplace_back(Rarely() ? Text() : RowKey(kind, Text(), Text()), Text());
    }
    const Applied start{Near(std::max<Position>(end().position, 1)), static_cast<WallMs>(Near(5))};
    const Applied newest{Near(start.position), static_cast<WallMs>(Near(5))};
    const Term term = TermAt(start.position);
    const History history{{term}};
    const Seed& seed = open_log_.state().seed;
    return Damaged(SeedRows{Way(), Near(1), start, history, Keys(), kRowFormatVersion, Text(),
                            Text(), Compress(Pack(rows)), newest, TermAt(newest.position).id,
                            seed.copying ? seed.ready_at : start.position,
                            seed.copying ? seed.ready_term : term.id, Offered()});
  }

 private:
  Applied end() const { return open_log_.entries.end(); }
  bool Rarely() { return input_.ConsumeIntegral<uint8_t>() >= 224; }
  Bytes Text() { return input_.ConsumeBytesAsString(input_.ConsumeIntegralInRange(0, 3)); }
  Route Way() { return {LogRig::kLog, ClusterId{Near(2)}, ClusterId{1}}; }
  Reign Offered() { return {ClusterId{Near(Raw(kReign.founder))}, Near(kReign.era), Near(0)}; }
  Filter Keys() { return Rarely() ? Filter{{Text()}} : Filter{}; }

  uint64_t Near(uint64_t right) {
    if (!Rarely()) return right;
    const uint64_t base = input_.PickValueInArray<uint64_t>({right, 0, INT64_MAX});
    return base + input_.ConsumeIntegralInRange(-3, 3);
  }

  Term TermAt(Position position) {
    const Term* known = open_log_.state().history.At(position);
    if (known != nullptr && !Rarely()) return *known;
    return {Near(position), TermId{Near(++terms_)}, ClusterId{2}, Near(1), {ClusterId{Near(2)}}};
  }

  Bytes Effects() {
    Bytes effects;
    while (input_.ConsumeBool()) {
      const auto kind = static_cast<EffectKind>(input_.ConsumeIntegralInRange(1, 7));
      const Deadline deadline(static_cast<WallMs>(Near(0) & INT64_MAX), Near(0) % 3);
      AppendEffect(effects, {kind, Text(), Text(), Bytes(Near(40) % 64, 'v'), Near(1), deadline});
    }
    return effects;
  }

  // As the node's server unpacks it, after any damage on the way.
  template <class Request>
  Request Damaged(const Request& request) {
    Bytes bytes = Pack(request);
    while (Rarely()) {
      const auto at = input_.ConsumeIntegralInRange<size_t>(0, bytes.size());
      const auto removed = input_.ConsumeIntegralInRange(0, 9);
      bytes.replace(at, removed, input_.ConsumeRandomLengthString(9));
    }
    return Unpack<Request>(bytes);
  }

  FuzzedDataProvider& input_;
  const OpenLog& open_log_;
  uint64_t terms_ = 0;
};

void SendAll(FuzzedDataProvider& input, LogRig& rig, OpenLog& open_log) {
  Sink sink(open_log);
  rig.world.Run(sink.Answer({.to_join = kReign}).Get());
  Source source(input, open_log);
  while (input.remaining_bytes() > 0) {
    try {
      const int kind = input.ConsumeIntegralInRange(0, 2);
      if (kind == 0) sink.Take(source.NextBatch());
      if (kind == 1) sink.Take(source.NextPiece());
      if (kind == 2) sink.Answer(source.NextProbe());
    } catch (const Error& error) {
      HARBOR_CHECK(error.fault() == Fault::kCorrupt);
    }
    rig.world.RunFor(input.PickValueInArray<Duration>({50ms, 1ms, 0ms}));
  }
  rig.world.RunFor(2s);
}

void CheckReadable(LogRig& rig, OpenLog& open_log) {
  HARBOR_CHECK(!open_log.context.closed() && !open_log.applier.unreadable());
  HARBOR_CHECK(open_log.entries.first() > 0 && open_log.entries.end().time_ms >= 0);
  for (Position next = open_log.entries.first(); next <= open_log.entries.last();) {
    for (const RunPtr& run : rig.world.Run(open_log.entries.Read(next, kMiB, Priority::kRead))) {
      next = ParseRun(next, run->entries).last + 1;
      HARBOR_CHECK(next == run->last + 1);
    }
  }
}

}  // namespace
}  // namespace harbor

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace harbor;
  spdlog::set_level(spdlog::level::off);
  FuzzedDataProvider input(data, size);
  LogRig rig({1, 1}, 2);
  rig.options.extent_bytes = kKiB;
  rig.options.retention = 0s;
  auto context = rig.Win();
  auto open_log = rig.Open(*context);
  SendAll(input, rig, *open_log);
  CheckReadable(rig, *open_log);

  const Position last = open_log->entries.last();
  open_log.reset();
  context = rig.Win();
  open_log = rig.Open(*context);
  rig.world.RunFor(100ms);
  HARBOR_CHECK(open_log->entries.last() == last);
  CheckReadable(rig, *open_log);
  return 0;
}
