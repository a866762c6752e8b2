#include "log/takeover/inheritance.h"

#include <spdlog/spdlog.h>

#include "cluster/members/landing_streams.h"
#include "log/commit/collection.h"
#include "log/directory/loss.h"
#include "log/directory/salvage.h"
#include "log/format/directory_format.h"
#include "log/takeover/later_copies.h"
#include "storage/stream/recovery.h"

namespace harbor {
namespace {

using Stripes = std::vector<Stripe>;

// So much is worth keeping in etcd even if the stripe is committed.
constexpr size_t kSmallPayloadBytes = 256 * kKiB;
constexpr Duration kLookAgainInterval = 2s;

struct Recovered {
  Stripes stripes;
  bool last_is_unsure = false;
};

Pointer::End EndOf(const Recovered& recovered) {
  const Stripes& stripes = recovered.stripes;
  if (stripes.empty()) return {};
  const Stripe& last = stripes.back();
  Pointer::End end{.length = last.next_offset, .last_offset = last.offset};
  if (stripes.size() > 1 &&
      (recovered.last_is_unsure || last.payload.size() <= kSmallPayloadBytes)) {
    end.last_payload = last.payload;
  }
  return end;
}

// One look at the holders.
class Search {
 public:
  explicit Search(LogContext& context) : context_(context) {}

  // Yields false if not even the directory's snapshot is left.
  Task<bool> Run(Pointer pointer) {
    const Pointer::End* recorded = pointer.ends ? &pointer.ends->directory : nullptr;
    Recovered directory = co_await Recover(pointer.directory, recorded);
    found.pointer = {pointer.directory, {{.directory = EndOf(directory)}}, pointer.committed};
    DirectoryReplay replay = co_await Blocking([stripes = std::move(directory.stripes)] {
      DirectoryReplay all;
      for (const Stripe& stripe : stripes) {
        all.Add(stripe);
      }
      return all;
    });
    if (replay.records() == 0) co_return false;
    found.state = std::move(replay.directory().state);
    co_await RecoverLog(pointer.ends);
    co_return true;
  }

  Inheritance found;
  bool vouched = true;   // For every end.
  bool gave_up = false;  // On a committed stripe, with the operator's consent.

 private:
  bool OnWait(const RecoveryWait& wait) {
    context_.awaited = wait.unheard;
    if (wait.hopeless) {
      gave_up = context_.accepted_loss != AcceptedLoss::kNone;
      if (!gave_up)
        NoteLoss(context_, "more blocks of a committed stripe are lost than the code can bear");
      return gave_up;
    }
    std::vector<std::string> names;
    for (const NodeId node : wait.unheard) {
      names.push_back(context_.cluster.NameOf(node));
    }
    context_.problem = fmt::format("waiting for {}", fmt::join(names, ", "));
    context_.has_lost = false;
    return false;
  }

  Task<Recovered> Recover(Extent extent, const Pointer::End* recorded) {
    const bool last_in_etcd = recorded != nullptr && recorded->last_payload;
    const bool reads_only = !context_.writable;
    ExtentEnd end{.hear_all = reads_only};
    if (recorded != nullptr && recorded->may_lose_last) {
      extent.length = recorded->last_offset;
      end.at_most = recorded->length;
    } else if (recorded != nullptr) {
      extent.length = last_in_etcd ? recorded->last_offset : recorded->length;
      end.recorded = recorded->length;
    }
    auto [stripes, is_vouched, last] =
        co_await RecoverExtent(context_.cluster, context_.claim.epoch(), std::move(extent), end,
                               std::bind_front(&Search::OnWait, this));
    vouched &= is_vouched;
    // An extent that is still waiting says so again.
    context_.awaited.clear();
    if (last_in_etcd && !stripes.empty() && stripes.back().next_offset == recorded->last_offset) {
      stripes.push_back({recorded->last_offset, recorded->length, *recorded->last_payload});
      if (stripes.back().IsTrailer()) last = LastStripe::kSafe;
    }
    if (reads_only && last == LastStripe::kUnused) stripes.pop_back();
    co_return Recovered{std::move(stripes), reads_only && last == LastStripe::kUnsure};
  }

  Task<> RecoverLog(std::optional<Pointer::Ends> recorded) {
    DirectoryState& state = found.state;
    Pointer::Ends& ends = *found.pointer->ends;
    found.last_extent = LastExtentOf(state);
    Extent open = *std::exchange(state.open, std::nullopt);
    const std::optional<Extent> spare = std::exchange(state.spare, std::nullopt);

    for (const Extent& extent : {found.pointer->directory, open, spare.value_or(Extent{})}) {
      std::ranges::copy(extent.holders, std::back_inserter(found.copies));
    }

    Gather<Recovered> open_stripes;
    open_stripes.Add(0, Recover(open, recorded ? &recorded->open : nullptr));
    Recovered last;
    Stripes& stripes = last.stripes;
    if (spare) {
      last = co_await Recover(*spare, recorded ? &recorded->spare : nullptr);
      ends.spare = EndOf(last);
    }
    if (stripes.size() > 1) {
      // The writer had moved on, and said where the open extent ends.
      const auto before = UnpackStripe<LogStripe>(stripes[1]).predecessor;
      HARBOR_CHECK(before && before->segment.extent == open.id);
      open.length = ends.open.length = before->length;
      open.payload_bytes = before->payload_bytes;
      open.stripes = before->stripes;
      state.PushSegment(open, before->segment);
      SealAfter(state, *spare, stripes);
    } else {
      last = std::move(*(co_await open_stripes.Next())->result);
      ends.open = EndOf(last);
      SealAfter(state, open, stripes);
    }
    const Position marked = std::max(found.pointer->committed, state.committed);
    found.last_is_unsure = last.last_is_unsure && marked < state.SealedEnd().position;
    if (stripes.size() > 1) found.last_stripes = std::move(stripes);
  }

  LogContext& context_;
};

// The furthest that anything within reach knows the log to have come.
Task<Recollection> Recall(const Search& search, const AskPeers& ask_peers) {
  const Inheritance& found = search.found;
  Recollection best{"etcd", found.pointer->committed};
  if (found.state.committed > best.committed) best = {"its directory", found.state.committed};
  // A peer may have forgotten what a log that is going back has already given up.
  if (search.vouched || !ask_peers || found.state.rewind_to) co_return best;
  const Recollection peer = co_await ask_peers(found.state);
  co_return peer.committed > 0 && peer.committed >= best.committed ? peer : best;
}

// The peer that knows of a loss may be gone at the next look, or for the next owner.
Task<> RaiseMark(Claim& claim, Position committed) {
  auto pointer = UnpackMeta<Pointer>(claim.pointer());
  if (committed <= pointer.committed) co_return;
  pointer.committed = committed;
  co_await claim.MovePointer(PackMeta(pointer));
}

// Where the log's own extents end, without a stripe that is unsure.
Position SureEnd(const Inheritance& found) {
  for (size_t i = found.last_stripes.size(); found.last_is_unsure && i > 0; --i) {
    const std::vector<Chunk> chunks = UnpackStripe<LogStripe>(found.last_stripes[i - 1]).chunks;
    if (!chunks.empty()) return chunks.front().first - 1;
  }
  return found.state.SealedEnd().position;
}

Task<> CollectLanded(LogContext& context, Inheritance& found) {
  const DirectoryState& state = found.state;
  const Position stored = SureEnd(found);
  Gather<Collected> answers;
  for (const LogId stream : state.grant.streams) {
    const Collect request{.stream = stream,
                          .log = context.claim.log(),
                          .order = {context.claim.epoch(), 0},
                          .grant = state.grant.id,
                          .linearizable = true,
                          .shown = stored};
    answers.Add(Raw(stream), CollectUntilAnswered(context.cluster, request));
  }
  std::vector<Chunk> pool;
  while (answers.pending() > 0) {
    if (auto answer = co_await answers.Next(Now() + 1s)) {
      Collected& collected = *answer->result;
      context.unsure.NoteAnswer(static_cast<LogId>(answer->tag), collected.context,
                                collected.unsure);
      std::ranges::move(collected.chunks, std::back_inserter(pool));
    } else if (!context.has_lost) {
      context.problem = "its landing streams are not open";
    }
  }
  std::vector<Chunk> landed = TakeFollowing(pool, stored);
  found.landed_through = landed.empty() ? stored : landed.back().last;
  found.landed = TakeFollowing(landed, state.SealedEnd().position);
}

// The tables may hold entries that are lost, so the state is built again from a checkpoint.
bool GoBackToEnd(DirectoryState& state) {
  const Position last = std::min(state.SealedEnd().position, state.rewind_to.value_or(UINT64_MAX));
  if (state.checkpoints.empty() || state.checkpoints.front().high.position > last) return false;
  state.rewind_to = last;
  state.grant = {};
  return true;
}

// Without the sealed extents that an operator has given up. Yields false if too little is left.
bool GoOnWithout(const LogContext& context, Inheritance& found) {
  std::vector<CopyId> lost = context.given_up;
  // This one has just been read.
  if (!found.last_stripes.empty() && !found.state.segments.empty()) {
    std::erase(lost, found.state.segments.back().extent);
  }
  if (lost.empty()) return true;
  if (context.accepted_loss == AcceptedLoss::kWholeLog) return false;
  if (IsLandingStream(context.claim.log())) {
    DropLostRecords(found.state, lost);
    return true;
  }
  const std::optional<Salvage> salvage = PlanSalvage(found.state, lost);
  if (!salvage) return false;
  ApplySalvage(found.state, *salvage, lost);
  if (found.state.rewind_to) found.landed.clear();
  return true;
}

// Yields nothing, having said why, if committed entries are missing.
Task<std::optional<Inheritance>> TryToInherit(LogContext& context, const AskPeers& ask_peers) {
  Search search(context);
  const bool has_directory = co_await search.Run(UnpackMeta<Pointer>(context.claim.pointer()));
  Recollection known;
  if (has_directory) known = co_await Recall(search, ask_peers);
  // Only now, since a source may still be landing entries.
  co_await CollectLanded(context, search.found);
  std::vector<Chunk>& landed = search.found.landed;
  const Position last =
      landed.empty() ? search.found.state.SealedEnd().position : landed.back().last;
  const bool is_enough = has_directory && GoOnWithout(context, search.found);
  if (is_enough && !search.gave_up && last >= known.committed) {
    co_return std::move(search.found);
  }
  if (context.accepted_loss == AcceptedLoss::kWholeLog) {
    spdlog::warn("log {} starts again empty, as an operator agreed", Raw(context.claim.log()));
    co_return Inheritance{};
  }
  if (context.accepted_loss == AcceptedLoss::kNone) {
    if (known.certain > last) co_await RaiseMark(context.claim, known.certain);
    NoteLoss(context,
             fmt::format("it is lost after position {}, but {} knows that {} was committed", last,
                         known.cluster, known.committed));
  } else if (!is_enough || !GoBackToEnd(search.found.state)) {
    NoteLoss(context, "too little of it is left to go on from", AcceptedLoss::kWholeLog);
  } else {
    const Position kept = *search.found.state.rewind_to;
    if (kept == 0 || kept < search.found.state.SealedEnd().position) landed.clear();
    spdlog::warn("log {} ends at {}, as an operator agreed", Raw(context.claim.log()),
                 landed.empty() ? kept : last);
    co_return std::move(search.found);
  }
  co_return std::nullopt;
}

}  // namespace

void SealAfter(DirectoryState& state, Extent extent, std::span<const Stripe> stripes) {
  Segment segment = SegmentAfter(extent.id, state.SealedEnd());
  for (const Stripe& stripe : stripes) {
    for (const Chunk& chunk : UnpackStripe<LogStripe>(stripe).chunks) {
      Extend(segment, chunk);
    }
  }
  EndExtentAfter(extent, stripes);
  state.PushSegment(extent, segment);
}

Task<Inheritance> Inherit(LogContext& context, AskPeers ask_peers) {
  if (context.claim.pointer().empty()) co_return {};
  while (true) {
    if (std::optional<Inheritance> found = co_await TryToInherit(context, ask_peers)) {
      context.problem.clear();
      context.has_lost = false;
      co_return std::move(*found);
    }
    co_await Sleep(kLookAgainInterval);
  }
}

}  // namespace harbor
