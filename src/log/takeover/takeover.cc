#include "log/takeover/takeover.h"

#include "cluster/members/landing_streams.h"
#include "log/directory/loss.h"
#include "log/takeover/witnesses.h"
#include "storage/stream/recovery.h"

namespace harbor {
namespace {

using Stripes = std::vector<Stripe>;

// etcd takes requests of 1.5 MiB. This has room for a landing stream's record.
constexpr size_t kMaxPointerBytes = 1400 * kKiB;
constexpr Duration kConsentInterval = 200ms;

// Ends the last segment before the stripe that holds `last`, and yields that stripe's entries up to
// there, to be written again.
std::vector<Chunk> CutTail(DirectoryState& state, std::span<const Stripe> stripes, Position last) {
  Extent extent = state.PopSegment();
  std::vector<Chunk> tail;
  size_t kept = stripes.size();
  while (tail.empty() || tail.front().first > last) {
    HARBOR_CHECK(kept > 1);
    tail = UnpackStripe<LogStripe>(stripes[--kept]).chunks;
  }
  SealAfter(state, extent, stripes.first(kept));
  std::erase_if(tail, [last](const Chunk& chunk) { return chunk.first > last; });
  if (tail.back().last > last) tail.back() = PlainChunk(*Slice(RunOf(tail.back()), 0, last));
  return tail;
}

Task<Stripes> ReadExtent(LogContext& context, Extent extent) {
  Stripes stripes;
  for (uint64_t offset = 0; offset < extent.length; offset = stripes.back().next_offset) {
    Stripes more =
        co_await ReadStripes(context.cluster, extent, offset, context.options.extent_bytes,
                             Priority::kRead, context.ReportDamage());
    std::ranges::move(more, std::back_inserter(stripes));
  }
  co_return stripes;
}

// Goes back to the newest checkpoint that is not past `last`, and drops the entries after `last`.
Task<std::vector<Chunk>> Rewind(LogContext& context, DirectoryState& state, Position last) {
  state.rewind_to.reset();
  if (last == 0) {
    state = {.settings = state.settings};
    co_return {};
  }
  state.RestoreCheckpoint(last);
  while (!state.segments.empty() && state.segments.back().first > last) {
    state.PopSegment();
  }
  if (state.segments.empty()) co_return {};
  const Extent extent = state.extents.at(state.segments.back().extent);
  while (true) {
    Result<Stripes> stripes = co_await Try(ReadExtent(context, extent));
    const bool lost =
        stripes.Is(Fault::kUnavailable) && co_await IsLostForGood(context.cluster, extent);
    NoteLostExtents(context, state, lost ? std::vector{extent.id} : std::vector<CopyId>{});
    if (!lost) co_return CutTail(state, *stripes, last);
    if (!context.closed) co_await context.closing.WaitFor(2s);
    if (context.closed) throw Error(*context.closed);
  }
}

using Writer = std::unique_ptr<ExtentWriter>;

Task<Writer> OpenEmpty(LogContext& context) {
  return context.OpenExtent(StreamKind::kLog, {},
                            [](const Extent&) { return PackStripe(LogStripe{}); });
}

// `open` is an empty extent that may be stale.
Task<Writer> OpenWithTail(LogContext& context, Writer open, std::vector<LogStripe> tail) {
  if (!open->Sound()) open = co_await OpenEmpty(context);
  for (size_t stored = 0; stored < tail.size();) {
    tail[stored].whole = open->Whole().to_ullong();
    if (co_await open->Append(PackStripe(tail[stored++]))) continue;
    open = co_await OpenEmpty(context);
    stored = 0;
  }
  co_return open;
}

Task<std::vector<Unpacked>> UnpackLanded(std::vector<Chunk> landed) {
  const bool any = !landed.empty();
  return BlockingIf(any,
                    [all = std::move(landed)]() mutable { return UnpackChunks(std::move(all)); });
}

// Later takeovers will demand all that it covers, so etcd must have what the holders may lose.
Task<> RecordEnd(LogContext& context, const Inheritance& found) {
  Pointer pointer = *found.pointer;
  const Position last = found.state.SealedEnd().position;
  if (!found.last_is_unsure && IsWhole(found.state, last)) {
    pointer.committed = std::max(pointer.committed, last);
  }
  // A lander may complete an unsure stripe, and show it.
  const bool must_keep = found.last_is_unsure && IsLandingStream(context.claim.log());
  if (!must_keep && PackMeta(pointer).size() > kMaxPointerBytes) {
    for (Pointer::End* end : {&pointer.ends->open, &pointer.ends->spare}) {
      // Only a stripe that may be torn is this large. Its entries are withheld, or else marked, and
      // then it is committed or they have landed. So the next takeover may judge it afresh.
      end->may_lose_last = end->last_payload.has_value();
      end->last_payload.reset();
    }
  }
  Bytes packed = PackMeta(pointer);
  if (packed.size() <= kMaxPointerBytes) {
    co_return co_await context.claim.MovePointer(std::move(packed));
  }
  context.problem = "too few nodes are up to store its last stripe, which is too large for etcd";
  co_await context.AwaitNodes();
  Fail(Fault::kNotOwner, "enough nodes are back to write again");
}

Task<TakenOver> ServeReadsOnly(LogContext& context, Inheritance found) {
  context.problem = "too few nodes are up to write a stripe; only reads are served";
  if (!found.pointer || found.state.rewind_to) {
    Fail(Fault::kUnavailable, "too few nodes are up to write a stripe");
  }
  co_await RecordEnd(context, found);
  co_await AnnounceAcceptedLoss(context);
  DirectoryState& state = found.state;
  const Position last = state.SealedEnd().position;
  state.DropTermsAfter(last);
  TakenOver taken;
  const bool lands = IsLandingStream(context.claim.log());
  if (lands && found.last_is_unsure) {
    taken.unsure = std::make_shared<const TornExtent>(
        TornExtent{state.extents.at(state.segments.back().extent), found.last_stripes});
  }
  // The last stripe is served from memory, since its holders may be too few to decode it again.
  std::vector<Chunk> tail;
  if (!found.last_stripes.empty()) tail = CutTail(state, found.last_stripes, last);
  const Segment end = SegmentAfter({}, state.SealedEnd());

  taken.directory =
      std::make_unique<Directory>(context, std::move(state), found.pointer->directory);
  taken.writer = std::make_unique<LogWriter>(context, *taken.directory, nullptr, end);
  if (lands) {
    taken.last_records = std::move(tail);
    co_return taken;
  }
  std::ranges::move(found.landed, std::back_inserter(tail));
  taken.landed = co_await UnpackLanded(std::move(tail));
  for (const Unpacked& entries : taken.landed) {
    // These would outlive the stripe, so they are as sure as their landers say.
    if (entries.run->last <= found.landed_through) continue;
    if (found.last_is_unsure && entries.run->last <= last) context.unsure.Add(*entries.run);
  }
  co_return taken;
}

// Waits for the operator's consent to empty such a log, or for another role.
Task<> AwaitConsentIfUnfilled(LogContext& context, DirectoryState& state) {
  const auto is_unfilled = [&] {
    return IsPromotedUnfilled(context, state, state.SealedEnd().position);
  };
  if (!is_unfilled()) co_return;
  while (is_unfilled() && context.accepted_loss != AcceptedLoss::kWholeLog) {
    NoteLoss(context, "it had not been seeded when this cluster was promoted",
             AcceptedLoss::kWholeLog);
    co_await Sleep(kConsentInterval);
  }
  if (is_unfilled()) state.rewind_to = 0;
  context.has_lost = false;
  context.problem.clear();
}

// Null if too few nodes take one.
Task<Writer> FirstExtent(LogContext& context, Gather<Writer>& opening) {
  if (!context.FullWidth()) co_return nullptr;
  if (auto early = co_await opening.Next(); early && early->result.ok()) {
    co_return std::move(*early->result);
  }
  if (context.LacksNodes()) co_return nullptr;
  auto opened = co_await Try(OpenEmpty(context));
  if (opened.Is(Fault::kUnavailable)) co_return nullptr;
  co_return std::move(*opened);
}

}  // namespace

std::optional<Pointer> EndsOfUnfinishedTakeover(const LogContext& context) {
  if (!context.establishing || context.claim.pointer().empty()) return std::nullopt;
  auto pointer = UnpackMeta<Pointer>(context.claim.pointer());
  if (pointer.directory.id.epoch != context.claim.epoch()) return std::nullopt;
  pointer.ends = {.directory = {context.establishing->directory_length},
                  .open = {context.establishing->open_length}};
  return pointer;
}

bool IsPromotedUnfilled(const LogContext& context, const DirectoryState& state, Position last) {
  const Settings& latest = context.cluster.settings();
  const bool is_bound = state.settings.TakesWrites() && state.settings.era >= latest.era;
  return latest.TakesWrites() && !is_bound &&
         std::ranges::count(latest.unseen, context.claim.log()) > 0 &&
         (last == 0 || !IsWhole(state, last));
}

std::set<Incarnation> LiveProcesses(const View& view) {
  std::set<Incarnation> live;
  for (const auto& [id, member] : view.members) {
    if (member.Alive()) live.insert(member.incarnation);
  }
  return live;
}

Term NewTerm(const Settings& settings, const History& history, Position last) {
  const Term* before = history.At(last);
  const Term& times = history.TimesAt(last);
  return {.first = last + 1,
          .id = TermId{Random() | 1},
          .founder = before != nullptr ? before->founder : settings.founder(),
          .era = settings.era,
          .stamp = settings.followed.stamp,
          // These spare LogClock a second term if the time simply runs on.
          .lead_ms = times.lead_ms,
          .date_lead_ms = times.date_lead_ms,
          // Another cluster's base is ordered by the revisions of another etcd.
          .base = times.era == settings.era ? times.base : TimeBase{},
          .gaps = times.gaps,
          .ruler = times.ruler};
}

Task<TakenOver> TakeOver(LogContext& context, AskPeers ask_peers) {
  // The next extent opens while the last is read. Not on a retry, where each would be garbage.
  Gather<Writer> opening;
  if (context.claim.is_seized()) opening.Add(0, OpenEmpty(context));
  const auto inherit = [&] { return InheritUnlessInDoubt(context, ask_peers); };
  context.writable = context.FullWidth();
  std::set<Incarnation> asked = LiveProcesses(context.cluster.view());
  Inheritance found = co_await inherit();
  co_await AwaitConsentIfUnfilled(context, found.state);
  Writer early = co_await FirstExtent(context, opening);
  const bool meant_to_write = std::exchange(context.writable, early != nullptr);
  if (!early) {
    // Only a search for reads looks closely at the last stripe.
    if (meant_to_write) found = co_await inherit();
    const bool withholds = found.last_is_unsure && !IsLandingStream(context.claim.log());
    TakenOver taken = co_await ServeReadsOnly(context, std::move(found));
    if (withholds) taken.asked = std::move(asked);
    co_return taken;
  }

  co_await AnnounceAcceptedLoss(context);
  DirectoryState& state = found.state;
  const Position last = state.SealedEnd().position;
  const bool goes_back = state.rewind_to.has_value();
  std::vector<Chunk> tail;
  if (goes_back) {
    tail = co_await Rewind(context, state, *state.rewind_to);
  } else if (!found.last_stripes.empty()) {
    tail = CutTail(state, found.last_stripes, last);
  }
  Segment segment = SegmentAfter({}, state.SealedEnd());
  for (const Chunk& chunk : tail) {
    Extend(segment, chunk);
  }
  // Only going back may drop what was found.
  HARBOR_CHECK(segment.last == last || goes_back);
  std::vector<LogStripe> stripes;
  if (!tail.empty()) stripes.push_back({.chunks = std::move(tail)});
  // Going back ends the grant, and the landers then let go of these.
  if (goes_back) {
    for (Chunk& chunk : std::exchange(found.landed, {})) {
      if (chunk.first <= segment.last) {
        chunk = PlainChunk(*Slice(RunOf(chunk), segment.last + 1, chunk.last));
      }
      Extend(segment, chunk);
      stripes.push_back({.chunks = {std::move(chunk)}});
    }
  }
  auto open = co_await OpenWithTail(context, std::move(early), std::move(stripes));
  segment.extent = open->extent().id;
  state.open = open->extent();
  context.unsure.NoteStored(segment.last);
  const Position landed = found.landed.empty() ? 0 : found.landed.back().last;
  context.committed = state.committed = std::max(segment.last, context.unsure.SureThrough(landed));

  if (context.accepted_loss != AcceptedLoss::kNone) state.accepted_end = segment.last;
  state.DropTermsAfter(segment.last);
  const Settings& latest = context.cluster.settings();
  const bool may_bind = context.accepted_loss == AcceptedLoss::kWholeLog ||
                        !IsPromotedUnfilled(context, state, segment.last);
  // With a grant, the open log binds them, after revoking it.
  if (latest.version > state.settings.version && !state.grant && may_bind) state.settings = latest;
  if (state.settings.TakesWrites() && IsWhole(state, segment.last)) {
    state.AddTerm(NewTerm(state.settings, state.history, segment.last));
  }

  std::optional<Extent> inherited;
  if (found.pointer) inherited = found.pointer->directory;
  auto directory = std::make_unique<Directory>(context, std::move(state), std::move(inherited));
  co_await directory->Establish();
  auto writer = std::make_unique<LogWriter>(context, *directory, std::move(open), segment);
  co_return {std::move(directory), std::move(writer),
             co_await UnpackLanded(std::move(found.landed)), std::move(found.copies)};
}

}  // namespace harbor
