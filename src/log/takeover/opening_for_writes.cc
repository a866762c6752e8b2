#include "log/directory/loss.h"
#include "log/format/step_back.h"
#include "log/takeover/last_segment.h"
#include "log/takeover/new_term.h"
#include "log/takeover/opening.h"

namespace harbor {
namespace {

using Stripes = std::vector<Stripe>;
using Writer = std::unique_ptr<ExtentWriter>;

constexpr Duration kReadAgainInterval = 2s;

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
    state.Empty();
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
    if (!lost) co_return CutTail(context.cluster.stripe_keys(), state, *stripes, last);
    co_await context.AwaitConsent(Now() + kReadAgainInterval);
  }
}

// What the new open extent starts with.
struct Tail {
  Segment segment;
  std::vector<LogStripe> stripes;
};

// Each stripe is one more round of syncs before the log serves. What an own grant leaves always
// fits in one, as it must: `recover` takes a second for a sign that the takeover had finished.
std::vector<LogStripe> InStripes(std::vector<Chunk> last_stripe, std::vector<Chunk> landed) {
  std::vector<LogStripe> stripes;
  size_t bytes = 0;
  if (!last_stripe.empty()) stripes.push_back({.chunks = std::move(last_stripe)});
  for (Chunk& chunk : landed) {
    if (stripes.empty() || bytes >= kFullCommitBytes) {
      stripes.emplace_back();
      bytes = 0;
    }
    bytes += chunk.bytes.size();
    stripes.back().chunks.push_back(std::move(chunk));
  }
  return stripes;
}

// Takes it out of the sealed segments.
Task<Tail> TakeTail(LogContext& context, Inheritance& found) {
  DirectoryState& state = found.state;
  const Position last = state.SealedEnd().position;
  const bool goes_back = state.rewind_to.has_value();
  std::vector<Chunk> tail;
  if (goes_back) {
    state.NoteDropped(*state.rewind_to + 1, std::max(last, state.committed));
    tail = co_await Rewind(context, state, *state.rewind_to);
  } else if (!found.last_stripes.empty()) {
    tail = CutTail(context.cluster.stripe_keys(), state, found.last_stripes, last);
  }
  Segment segment = SegmentAfter({}, state.SealedEnd());
  for (const Chunk& chunk : tail) {
    Extend(segment, chunk);
  }
  // Only going back may drop what was found.
  HARBOR_CHECK(segment.last == last || goes_back);
  std::vector<Chunk> landed;
  // Going back ends the grant, and the landers then let go of these. So does an own grant end with
  // its owner, since what lands late under it must not join the next term.
  if (goes_back || state.grant.is_own()) {
    state.grant = {};
    for (Chunk& chunk : std::exchange(found.landed, {})) {
      if (chunk.first <= segment.last) {
        chunk = PlainChunk(*Slice(RunOf(chunk), segment.last + 1, chunk.last));
      }
      Extend(segment, chunk);
      landed.push_back(std::move(chunk));
    }
  }
  co_return Tail{segment, InStripes(std::move(tail), std::move(landed))};
}

// `open` is an empty extent that may be stale.
Task<Writer> OpenWithTail(LogContext& context, Writer open, std::vector<LogStripe> tail) {
  if (!open->Sound()) open = co_await OpenEmptyExtent(context);
  for (size_t stored = 0; stored < tail.size();) {
    tail[stored].whole = open->Whole().to_ullong();
    if (co_await open->Append(PackStripe(context.cluster.stripe_keys(), tail[stored++]))) continue;
    open = co_await OpenEmptyExtent(context);
    stored = 0;
  }
  co_return open;
}

// Where this cluster went on after giving entries up, if no term says so yet. 0.4.0 named no loss.
std::optional<Position> UnnamedLoss(const DirectoryState& state, Position last) {
  if (!state.accepted_end || state.accepted_end == last) return state.accepted_end;
  const Position after = *state.accepted_end;
  const Term& next = state.history.TimesAt(after + 1);
  const bool went_on = next.first == after + 1 && next.tags.empty();
  return went_on && !state.history.HasLossAfter(after) ? state.accepted_end : std::nullopt;
}

// Brings the terms and settings of a log up to date. Its own extents end at `last`, and what has
// landed under its grant at `landed`, which is 0 if nothing follows them.
void BeginEpoch(const LogContext& context, Inheritance& found, Position last, Position landed) {
  DirectoryState& state = found.state;
  const Added<TermId> line = OwnLine(state);
  const Reign reign = line ? ReignOf(state.history.terms.back()) : Reign{};
  if (context.consent()) state.accepted_end = last;
  const Position end = std::max(last, landed);
  state.DropTermsAfter(end);
  // It was made with a line that got no entry, so no receipt has named it.
  if (state.grant && state.grant.term != state.history.TimesAt(end).line()) state.grant = {};
  const Settings latest = context.cluster.settings().OfLog(context.claim.log());
  const bool may_bind = context.consent().loss == AcceptedLoss::kWholeLog ||
                        !IsPromotedUnfilled(context, state, last);
  // With a grant, the open log binds them, after revoking it.
  if (latest.version > state.settings.version && !state.grant && may_bind) state.settings = latest;
  if (state.settings.TakesWrites() && IsWhole(state, last)) {
    Term term = NewTerm(state.settings, state.history, last);
    if (const auto after = UnnamedLoss(state, last)) {
      term.id = IdThatNamesLoss(*after, Raw(term.id));
    } else if (found.is_unbroken && !context.consent() && ReignOf(term) == reign) {
      term.continues = line;
    }
    state.AddTerm(term);
  }
}

// For a cluster that was given its map. It changes no record that it has, since etcd only routes.
void AdoptFamily(const LogContext& context, DirectoryState& state) {
  const LogId log = context.claim.log();
  for (const auto& [id, child] : context.cluster.view().splits.children()) {
    if (id != log && child.parent != log) continue;
    HARBOR_CHECK(context.cluster.settings().level >= FormatLevel::kContinuity);
    if (!state.family) state.family.emplace();
    state.family->try_emplace(id, child);
  }
}

}  // namespace

Task<Writer> OpenEmptyExtent(LogContext& context) {
  return context.OpenExtent(StreamKind::kLog, {}, [&context](const Extent&) {
    return PackStripe(context.cluster.stripe_keys(), LogStripe{});
  });
}

Task<TakenOver> OpenForWrites(LogContext& context, Inheritance found, Writer first) {
  context.steps.Note("checks");
  co_await AnnounceAcceptedLoss(context);
  DirectoryState& state = found.state;
  Tail tail = co_await TakeTail(context, found);
  Segment& segment = tail.segment;
  Writer open = co_await OpenWithTail(context, std::move(first), std::move(tail.stripes));
  context.steps.Note("tail");
  segment.extent = open->extent().id;
  state.open = open->extent();
  context.unsure.NoteStored(segment.last);
  const Position landed = found.landed.empty() ? 0 : found.landed.back().last;
  state.committed = std::max(segment.last, context.unsure.SureThrough(landed));
  context.SetMark(state.committed);
  BeginEpoch(context, found, segment.last, landed);
  AdoptFamily(context, state);
  RecordLossOfStream(context, !found.pointer, state);

  std::optional<Extent> inherited;
  if (found.pointer) inherited = found.pointer->directory;
  auto directory = std::make_unique<Directory>(context, std::move(state), std::move(inherited));
  co_await directory->Establish();
  context.steps.Note("records");
  auto writer = std::make_unique<LogWriter>(context, *directory, std::move(open), segment);
  co_return {std::move(directory), std::move(writer),
             co_await UnpackLanded(std::move(found.landed)), std::move(found.copies)};
}

}  // namespace harbor
