#include "cli/backup/chain_copier.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "cli/backup/trail.h"
#include "core/base/checksum.h"
#include "log/format/step_back.h"

namespace harbor {
namespace {

using Stage = Chain::Stage;

// Behind the mirror's commits and flushes.
constexpr CallOptions kBulkCall{Priority::kRepair, 60s};
constexpr Duration kHoldPatience = 2s;
// Every log of a live primary has a heartbeat well within this.
constexpr Duration kStillness = 3s;
// Of the clocks in one chain. Each manifest lists them.
constexpr size_t kMostSteps = 32;

// After the earliest entry that one of them goes on from.
std::optional<MoveHold> HoldFor(LogId log, const std::map<RoundId, Chain>& chains,
                                const std::set<ChainId>& broken) {
  std::optional<LogPoint> after;
  WallMs reached_ms = 0;
  for (const auto& [began, chain] : chains) {
    if (chain.IsWhole() && !broken.contains({log, began})) reached_ms = chain.end_date_ms;
    if (chain.stage == Stage::kEnded) continue;
    if (!after || chain.end.position < after->position) after = chain.end;
  }
  if (!after) return std::nullopt;
  return MoveHold{.after = *after, .backup_ms = reached_ms};
}

// The newest that no other outranks, or null.
const Chain* Foremost(const std::map<RoundId, Chain>& chains) {
  const Chain* best = nullptr;
  for (const Chain& chain : std::views::values(chains)) {
    if (best == nullptr || !best->Outranks(chain)) best = &chain;
  }
  return best;
}

std::optional<BackedUp> SoFar(const std::map<RoundId, Chain>& chains) {
  const Chain* chain = Foremost(chains);
  if (chain == nullptr || chain->reign.era == 0) return std::nullopt;  // See Demote.
  return BackedUp{chain->base.filter, chain->reign};
}

ReadNewEntries ReadAfter(LogId log, const Chain& chain) {
  return {log, chain.end, {chain.base.filter, chain.reign}};
}

}  // namespace

const Chain* ChainCopier::Newest(LogId log) const {
  for (const auto& [began, chain] : writer_.chains().at(log) | std::views::reverse) {
    if (chain.stage != Stage::kEnded) return &chain;
  }
  return nullptr;
}

bool ChainCopier::IsAsItWas(LogId log, const Chain& chain) const {
  const auto& chains = writer_.chains().at(log);
  return chains.contains(chain.began) && Pack(chains.at(chain.began)) == Pack(chain);
}

void ChainCopier::End(LogId log, Chain chain, const Error& why) {
  if (!IsAsItWas(log, chain)) return;
  spdlog::warn("{}; its chain ends at position {}, and it needs a new base", why.what(),
               chain.end.position);
  chain.stage = Stage::kEnded;
  writer_.Change(log, chain);
}

void ChainCopier::NoteNothingNew(LogId log, Chain chain, Instant asked_at) {
  auto& [end, since] = ends_[log];
  if (std::exchange(end, chain.end) != chain.end) since = Now();
  if (chain.is_still || asked_at < since + kStillness || !IsAsItWas(log, chain)) return;
  chain.is_still = true;
  writer_.Change(log, chain);
  doubted_in_.reset();
}

// Once one log has moved, the others must be seen to stand still again. Otherwise their ends might
// be those of an earlier stop.
void ChainCopier::DoubtStillness() {
  if (std::exchange(doubted_in_, writer_.round()) == writer_.round()) return;
  for (const auto& [log, chains] : writer_.chains()) {
    for (Chain chain : std::views::values(chains)) {
      if (std::exchange(chain.is_still, false)) writer_.Change(log, chain);
    }
  }
}

// A site that is down is not waited for once for each of its logs.
template <class Request>
Task<Result<typename Request::Reply>> ChainCopier::Read(Request request) {
  const Duration patience = Now() < impatient_until_ ? 0s : Site::kPatience;
  auto reply = co_await Try(site_.CallOwner(std::move(request), kBulkCall, patience));
  if (!reply.ok() && !reply.Is(Fault::kNotFound)) impatient_until_ = Now() + Site::kPatience;
  co_return reply;
}

template <class T>
Task<NewPart> ChainCopier::Prepare(T contents, Applied last) {
  NewPart part = co_await Blocking(
      [contents = std::move(contents), last] { return NewPart(Pack(contents), last); });
  pace_.Charge(Now(), part.bytes.size(), rate_);
  if (Now() < pace_.next()) co_await SleepUntil(pace_.next());
  co_await writer_.AwaitRoom();
  progress_.bytes += part.bytes.size();
  co_return part;
}

Task<> ChainCopier::CopyBase(LogId log) {
  const auto unfinished = [&] {
    const Chain* newest = Newest(log);
    return newest != nullptr && newest->stage == Stage::kCopying ? *newest : Chain{};
  };
  const auto bytes =
      static_cast<uint32_t>(std::min(rate_ > 0 ? rate_ / 4 : kGiB, kFullCommitBytes));
  do {
    Chain chain = unfinished();
    const bool begins = chain.end.position == 0;
    const Chain* furthest = FurthestOf(writer_.chains().at(log));
    if (begins && furthest != nullptr) co_await EndIfGivenUp(log, *furthest);
    auto read =
        co_await Read(ReadBase{log, hold_, chain.base, bytes, SoFar(writer_.chains().at(log))});
    if (!begins && !read.ok() && co_await EndIfGivenUp(log, chain)) co_return;
    if (!begins && read.Is(Fault::kNotFound)) co_return End(log, chain, read.error());
    SeedRows& piece = read->piece;
    const Term term = piece.history.TimesAt(piece.start.position);
    if (begins && term.founder != writer_.source().founder) {
      Fail(Fault::kRefused, "log {} holds other data than the backup", Raw(log));
    }
    if (begins) co_await drills_.RequireNoDrill(term);
    BasePart rows{piece.row_format, piece.from_row, piece.next_row, std::move(piece.rows),
                  piece.tally};
    const NewPart part = co_await Prepare(std::move(rows), {});
    if (begins) {
      while (writer_.chains().at(log).contains(writer_.round())) {
        co_await writer_.Save();
      }
      chain.began = writer_.round();
      chain.reign = ReignOf(term);
      chain.end = {piece.start.position, piece.follows_term};
      chain.end_date_ms = term.DateOf(piece.start.time_ms);
      chain.dating =
          ChainDating{piece.start.time_ms, {}, WritingTime::Of(term, piece.start.time_ms)};
      if (piece.level >= FormatLevel::kContinuity) {
        chain.rulers = std::vector{RuledSpan{term.ruler, chain.end_date_ms, chain.end_date_ms}};
      }
    } else if (!IsAsItWas(log, chain)) {
      continue;
    }
    chain.base = read->next;
    chain.level = std::max(chain.level, piece.level);
    if (chain.base.next_row.empty()) chain.stage = Stage::kGrowing;
    writer_.Add(log, std::move(chain), part, std::move(piece.history.terms));
  } while (unfinished().end.position > 0);
}

Task<> ChainCopier::Grow(LogId log, RoundId began) {
  const auto& chains = writer_.chains().at(log);
  for (Position goal = UINT64_MAX; chains.contains(began);) {
    Chain chain = chains.at(began);
    if (chain.stage != Stage::kGrowing || chain.end.position >= goal) break;
    const Instant asked_at = Now();
    auto read = co_await Read(ReadAfter(log, chain));
    if (!read.ok() && co_await EndIfGivenUp(log, chain)) co_return;
    if (read.Is(Fault::kNotFound)) co_return End(log, chain, read.error());
    if (read->chunks.empty()) co_return NoteNothingNew(log, chain, asked_at);
    goal = std::min(goal, read->last);
    if (read->chunks.front().first != chain.end.position + 1) {
      Fail(Fault::kCorrupt, "log {} sent other entries than it was asked for", Raw(log));
    }
    const WallMs first_ms = read->chunks.front().first_time_ms;
    const Applied last{read->chunks.back().last, read->chunks.back().last_time_ms};
    if (ReignOf(read->term) != chain.reign) co_await drills_.RequireNoDrill(read->term);
    const NewPart part = co_await Prepare(std::move(read->chunks), last);
    if (!IsAsItWas(log, chain)) continue;
    if (&chains.at(began) == Newest(log))
      settling_.Note(log, chain.base.ready, read->term, first_ms, last.time_ms);
    std::vector<Term> terms;
    if (read->term.id != chain.end.term) terms.push_back(read->term);
    chain.NoteRuler(read->term, first_ms, last.time_ms);
    chain.Reach(read->term, last);
    if (chain.dating && chain.dating->steps.size() > kMostSteps) chain.dating.reset();
    chain.is_still = false;
    DoubtStillness();
    chain.level = std::max(chain.level, read->level);
    writer_.Add(log, std::move(chain), part, std::move(terms));
  }
}

// A request for a chain's entries names only that chain's reign and keys.
Task<> ChainCopier::RequireNotOutranked(LogId log) {
  const Chain* foremost = Foremost(writer_.chains().at(log));
  const Chain* newest = Newest(log);
  if (newest == nullptr || !foremost->Outranks(*newest)) co_return;
  auto read = co_await Read(ReadAfter(log, *foremost));
  if (!read.Is(Fault::kNotFound)) *read;
}

Task<Chain> ChainCopier::Dated(LogId log, Chain chain) {
  if (chain.dating) co_return chain;
  co_await writer_.Save();
  Transfer unseen;
  auto trails = co_await FollowEach(writer_.store(), BackupContents(), {{log, chain}}, unseen);
  co_return trails[0].ok() ? trails[0]->chain : chain;
}

Task<bool> ChainCopier::EndIfGivenUp(LogId log, Chain chain) {
  auto copy = co_await Read(DescribeLog{log});
  if (!copy->whole) co_return false;
  const Chain own = EndingAt(copy->history.TimesAt(copy->end.position), copy->end);
  const bool has_forked = own.reign == chain.reign && own.end.position >= chain.end.position &&
                          !copy->history.Has(chain.end.position, chain.end.term);
  const Chain dated = has_forked ? co_await Dated(log, chain) : chain;
  if (WasGivenUp(dated, copy->history, copy->end)) {
    if (chain.stage == Stage::kEnded) co_return true;
    End(log, chain, {Fault::kNotFound, fmt::format("log {}: entries were given up", Raw(log))});
    co_return true;
  }
  if (has_forked && copy->settings.TakesEntries() && own.EndsBefore(dated)) {
    Fail(Fault::kRefused,
         "log {}: the backup has entries from after a loss that this copy lacks; rejoin it",
         Raw(log));
  }
  co_return false;
}

Task<bool> ChainCopier::Judge(LogId log, Chain chain, const LogDescription& copy) {
  const Position start = chain.base.start.position;
  if (!copy.history.Has(chain.end.position, chain.end.term)) co_return false;
  const Widening* widening =
      copy.widening ? copy.widening->LatestToLack(chain.base.filter) : nullptr;
  if (widening != nullptr && widening->at > start) {
    if (widening->at > chain.end.position) co_return false;
    co_await writer_.NoteWidening({log, chain.began}, widening->at);
    co_return true;
  }
  if (chain.dating || !copy.origin.filter.Covers(chain.base.filter)) co_return false;
  // A seed has replaced whatever the cluster held before it.
  co_await writer_.NoteWhole({log, chain.began}, copy.seed.ready_at);
  if (ReignOf(copy.history.TimesAt(start)) != chain.reign) {
    co_await writer_.NoteChecked({log, chain.began}, chain.reign);
  }
  co_return false;
}

// Nodes of 0.4.0 let a chain go on from a filtered copy that has been promoted.
Task<> ChainCopier::EndWidened(LogId log) {
  const auto& chains = writer_.chains().at(log);
  const auto is_dated = [](const auto& named) { return named.second.dating.has_value(); };
  if (std::ranges::all_of(chains, is_dated) || checked_[log] == Foremost(chains)->reign) co_return;
  const auto before = chains;
  auto copy = co_await Read(DescribeLog{log});
  for (const auto& [began, chain] : before) {
    if (!co_await Judge(log, chain, *copy)) continue;
    if (!chains.contains(began) || chains.at(began).stage == Stage::kEnded) continue;
    End(log, chains.at(began),
        {Fault::kNotFound, fmt::format("log {}: its filter has changed", Raw(log))});
  }
  checked_[log] = Foremost(before)->reign;
}

Task<> ChainCopier::CopyEntries(LogId log) {
  co_await RequireNotOutranked(log);
  const auto& chains = writer_.chains().at(log);
  std::optional<Position> newer_end;
  for (const auto before = chains;
       const RoundId& began : std::views::keys(before) | std::views::reverse) {
    co_await Grow(log, began);
    if (!chains.contains(began) || chains.at(began).stage == Stage::kEnded) continue;
    Chain chain = chains.at(began);
    if (newer_end && (chain.stage == Stage::kCopying || chain.end.position >= *newer_end)) {
      chain.stage = Stage::kEnded;
      writer_.Change(log, chain);
    }
    if (!newer_end && !chain.Spans().empty()) newer_end = chain.end.position;
  }
  co_await EndWidened(log);
}

Task<> ChainCopier::MoveHolds(Chains saved) {
  std::vector<MoveHold> moves;
  for (const auto& [log, chains] : saved) {
    std::optional<MoveHold> move = HoldFor(log, chains, writer_.broken());
    if (!move) continue;
    move->log = log;
    move->hold = hold_;
    move->replaced = Crc32c(writer_.store().url());
    if (Pack(*move) != holds_[log]) moves.push_back(*move);
  }
  const auto send = [&](size_t i) { return site_.CallOwner(moves[i], {}, kHoldPatience); };
  const auto outcomes = co_await ForEach<Empty>(moves.size(), Site::kParallel, send);
  for (size_t i = 0; i < moves.size(); ++i) {
    if (outcomes[i].ok()) holds_[moves[i].log] = Pack(moves[i]);
  }
}

}  // namespace harbor
