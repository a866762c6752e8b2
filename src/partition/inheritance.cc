#include "partition/inheritance.h"

#include <spdlog/spdlog.h>

#include "partition/collection.h"
#include "partition/directory_format.h"
#include "stream/recovery.h"

namespace harbor {
namespace {

using Stripes = std::vector<Stripe>;

constexpr size_t kMaxPayloadInEtcd = 256 * kKiB;
constexpr Duration kLookAgainInterval = 2s;

Pointer::End EndOf(const Stripes& stripes) {
  if (stripes.empty()) return {};
  const Stripe& last = stripes.back();
  Pointer::End end{.length = last.next_offset, .last_offset = last.offset};
  if (stripes.size() > 1 && last.payload.size() <= kMaxPayloadInEtcd) {
    end.last_payload = last.payload;
  }
  return end;
}

void NoteLoss(Tenure& tenure, std::string_view what, std::string_view flag = "") {
  std::string problem = fmt::format(
      "{}; start every node that still has its disk, or give up what is lost with `harbor "
      "accept-loss{}`",
      what, flag);
  if (problem != tenure.problem) spdlog::error("log {}: {}", Raw(tenure.claim.log()), problem);
  tenure.problem = std::move(problem);
  tenure.has_lost = true;
}

// One look at the holders.
class Search {
 public:
  explicit Search(Tenure& tenure) : tenure_(tenure) {}

  // Yields false if not even the directory's snapshot is left.
  Task<bool> Run(Pointer pointer) {
    const Pointer::End* recorded = pointer.ends ? &pointer.ends->directory : nullptr;
    Stripes stripes = co_await Recover(pointer.directory, recorded);
    found.pointer = {pointer.directory, {{.directory = EndOf(stripes)}}, pointer.committed};
    DirectoryReplay replay = co_await Blocking([stripes = std::move(stripes)] {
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
    tenure_.awaited = wait.unheard;
    if (wait.hopeless) {
      gave_up = tenure_.accepted_loss != AcceptedLoss::kNone;
      if (!gave_up)
        NoteLoss(tenure_, "more blocks of a committed stripe are lost than the code can bear");
      return gave_up;
    }
    std::vector<std::string> names;
    for (const NodeId node : wait.unheard) {
      names.push_back(tenure_.cluster.NameOf(node));
    }
    tenure_.problem = fmt::format("waiting for {}", fmt::join(names, ", "));
    tenure_.has_lost = false;
    return false;
  }

  Task<Stripes> Recover(Extent extent, const Pointer::End* recorded) {
    const bool last_in_etcd = recorded != nullptr && recorded->last_payload;
    ExtentEnd end;
    if (recorded != nullptr) {
      extent.length = last_in_etcd ? recorded->last_offset : recorded->length;
      end.recorded = recorded->length;
    }
    auto [stripes, is_vouched] =
        co_await RecoverExtent(tenure_.cluster, tenure_.claim.epoch(), std::move(extent), end,
                               std::bind_front(&Search::OnWait, this));
    vouched &= is_vouched;
    // An extent that is still waiting says so again.
    tenure_.awaited.clear();
    if (last_in_etcd && !stripes.empty() && stripes.back().next_offset == recorded->last_offset) {
      stripes.push_back({recorded->last_offset, recorded->length, *recorded->last_payload});
    }
    co_return std::move(stripes);
  }

  Task<> RecoverLog(std::optional<Pointer::Ends> recorded) {
    DirectoryState& state = found.state;
    Pointer::Ends& ends = *found.pointer->ends;
    Extent open = *std::exchange(state.open, std::nullopt);
    const std::optional<Extent> spare = std::exchange(state.spare, std::nullopt);

    Gather<Stripes> open_stripes;
    open_stripes.Add(0, Recover(open, recorded ? &recorded->open : nullptr));
    Stripes stripes;
    if (spare) {
      stripes = co_await Recover(*spare, recorded ? &recorded->spare : nullptr);
      ends.spare = EndOf(stripes);
    }
    if (stripes.size() > 1) {
      // The writer had moved on, and said where the open extent ends.
      const auto before = UnpackStripe<LogStripe>(stripes[1]).predecessor;
      HARBOR_CHECK(before && before->segment.extent == open.id);
      open.length = before->length;
      open.payload_bytes = before->payload_bytes;
      open.stripes = before->stripes;
      open.KeepOnly(before->whole);
      state.PushSegment(open, before->segment);
      SealAfter(state, *spare, stripes);
    } else {
      stripes = std::move(*(co_await open_stripes.Next())->result);
      ends.open = EndOf(stripes);
      SealAfter(state, open, stripes);
    }
    if (stripes.size() > 1) found.last_stripes = std::move(stripes);
  }

  Tenure& tenure_;
};

// The furthest that anything within reach knows the log to have come.
Task<Recollection> Recall(const Search& search, const AskPeers& ask_peers) {
  const Inheritance& found = search.found;
  Recollection best{"etcd", found.pointer->committed};
  if (found.state.committed > best.committed) best = {"its directory", found.state.committed};
  // A peer may have forgotten what a log that is going back has already given up.
  if (search.vouched || !ask_peers || found.state.rewind_to) co_return best;
  const Recollection peer = co_await ask_peers(found.state);
  co_return peer.committed > best.committed ? peer : best;
}

Task<std::vector<Chunk>> CollectLanded(Tenure& tenure, const DirectoryState& state) {
  const Position stored = state.SealedEnd().position;
  Gather<Collected> answers;
  for (const LogId stream : state.grant.streams) {
    const Collect request{.stream = stream,
                          .log = tenure.claim.log(),
                          .order = {tenure.claim.epoch(), 0},
                          .grant = state.grant.id,
                          .linearizable = true,
                          .shown = stored};
    answers.Add(0, CollectUntilAnswered(tenure.cluster, request));
  }
  std::vector<Chunk> pool;
  while (answers.pending() > 0) {
    if (auto answer = co_await answers.Next(Now() + 1s)) {
      std::ranges::move(answer->result->chunks, std::back_inserter(pool));
    } else if (!tenure.has_lost) {
      tenure.problem = "its landing streams are not open";
    }
  }
  co_return TakeFollowing(pool, stored);
}

// The tables may hold entries that are lost, so the state is built again from a checkpoint.
bool GoBackToEnd(DirectoryState& state) {
  const Position last = std::min(state.SealedEnd().position, state.rewind_to.value_or(UINT64_MAX));
  if (state.checkpoints.empty() || state.checkpoints.front().high.position > last) return false;
  state.rewind_to = last;
  state.grant = {};
  return true;
}

// Yields nothing, having said why, if committed entries are missing.
Task<std::optional<Inheritance>> TryToInherit(Tenure& tenure, const AskPeers& ask_peers) {
  Search search(tenure);
  const bool has_directory = co_await search.Run(UnpackMeta<Pointer>(tenure.claim.pointer()));
  Recollection known;
  if (has_directory) known = co_await Recall(search, ask_peers);
  // Only now, since a source may still be landing entries.
  std::vector<Chunk>& landed = search.found.landed;
  landed = co_await CollectLanded(tenure, search.found.state);
  const Position last =
      landed.empty() ? search.found.state.SealedEnd().position : landed.back().last;
  if (has_directory && !search.gave_up && last >= known.committed) {
    co_return std::move(search.found);
  }
  if (tenure.accepted_loss == AcceptedLoss::kWholeLog) {
    spdlog::warn("log {} starts again empty, as an operator agreed", Raw(tenure.claim.log()));
    co_return Inheritance{};
  }
  if (tenure.accepted_loss == AcceptedLoss::kNone) {
    NoteLoss(tenure, fmt::format("it is lost after position {}, but {} knows that {} was committed",
                                 last, known.cluster, known.committed));
  } else if (!has_directory || !GoBackToEnd(search.found.state)) {
    NoteLoss(tenure, "too little of it is left to go on from", " --empty");
  } else {
    spdlog::warn("log {} ends at {}, as an operator agreed", Raw(tenure.claim.log()),
                 *search.found.state.rewind_to);
    landed.clear();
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

Task<Inheritance> Inherit(Tenure& tenure, AskPeers ask_peers) {
  if (tenure.claim.pointer().empty()) co_return {};
  while (true) {
    if (std::optional<Inheritance> found = co_await TryToInherit(tenure, ask_peers)) {
      tenure.problem.clear();
      tenure.has_lost = false;
      co_return std::move(*found);
    }
    co_await Sleep(kLookAgainInterval);
  }
}

}  // namespace harbor
