#include "log/takeover/landed_tail.h"

#include "log/commit/landed_terms.h"
#include "log/format/landed_ends.h"
#include "log/takeover/recovered_streams.h"

namespace harbor {
namespace {

constexpr Duration kReportInterval = 500ms;

// Where the log's own extents end, without a stripe that is unsure.
Position SureEnd(const StripeKeys& keys, const Inheritance& found) {
  for (size_t i = found.last_stripes.size(); found.last_is_unsure && i > 0; --i) {
    const std::vector<Chunk> chunks =
        UnpackStripe<LogStripe>(keys, found.last_stripes[i - 1]).chunks;
    if (!chunks.empty()) return chunks.front().first - 1;
  }
  return found.state.SealedEnd().position;
}

void Weigh(StreamsWord& word, const Grant& grant, LogId stream, const Collected& answer) {
  const Mishaps mishaps = answer.mishaps.After(grant.Since(stream));
  if (mishaps.lost_in != Epoch{}) word.lost = stream;
  if (mishaps.doubted_in != Epoch{}) word.vouched = false;
  word.committed = std::max(word.committed, answer.ProvedCommitted());
}

// The next directory's grant is as if made since, so that no later heir has the same doubt.
void TakeUpDoubt(StreamsWord& word, Grant& grant, LogId stream, const Collected& answer) {
  if (!MayLackConfirmed(grant, stream, answer.mishaps)) return;
  word.vouched = false;
  grant.since.at(std::ranges::find(grant.streams, stream) - grant.streams.begin()) =
      answer.mishaps.doubted_in;
}

Standing::Searching SearchAwaiting(const std::map<LogId, std::optional<Error>>& streams) {
  Standing::Searching search{.wait = Standing::Searching::Wait::kStreams};
  for (const auto& [stream, said] : streams) {
    if (!said) continue;
    const bool has_lost = said->fault() == Fault::kCorrupt;
    if (has_lost || search.reason.empty()) search.reason = said->what();
    search.stream_has_lost |= has_lost;
  }
  return search;
}

}  // namespace

// A loss that the stream knows of voids the grant, and the source then ships those entries again.
bool MayLackConfirmed(const Grant& grant, LogId stream, const Mishaps& mishaps) {
  if (grant.since.empty() || !grant.Names(stream)) return false;
  const Mishaps later = mishaps.After(grant.Since(stream));
  return later.doubted_in != Epoch{} && later.lost_in == Epoch{};
}

Task<StreamsWord> CollectLanded(LogContext& context, Intent intent, Inheritance& found) {
  DirectoryState& state = found.state;
  // The grant stays, so the streams keep these too until they are stored.
  if (auto recorded = LandedOf(context.cluster.stripe_keys(), *found.pointer->ends)) {
    found.landed = TakeFollowing(*recorded, state.SealedEnd().position);
    found.landed_through = found.end();
    co_return {};
  }
  const Position stored = SureEnd(context.cluster.stripe_keys(), found);
  const bool stores_all = state.grant.is_own() && intent == Intent::kWrite &&
                          !IsJustRecovered(*found.pointer, context.claim.epoch());
  std::map<LogId, std::optional<Error>> awaited;  // With what each last said.
  Gather<Collected> answers;
  for (const LogId stream : state.grant.streams) {
    const Collect request{.stream = stream,
                          .log = context.claim.log(),
                          .order = {context.claim.epoch(), 0},
                          .grant = state.grant.id,
                          .close = state.grant.is_own(),
                          .linearizable = true,
                          .shown = stored,
                          .stores_all = stores_all,
                          .since = state.grant.is_own() ? state.grant.Since(stream) : Epoch{}};
    const auto note = [&said = awaited[stream]](const Error& error) { said = error; };
    answers.Add(Raw(stream), CollectAndReport(context.cluster, request, note));
  }
  StreamsWord word;
  std::vector<Chunk> pool;
  LandedTerms terms;
  std::map<LogId, Collected> heard;
  while (answers.pending() > 0) {
    if (auto answer = co_await answers.Next(Now() + kReportInterval)) {
      const auto stream = static_cast<LogId>(answer->tag);
      Collected& collected = heard[stream] = std::move(*answer->result);
      awaited.erase(stream);
      found.streams_write &= collected.writable;
      if (state.grant.is_own()) {
        Weigh(word, state.grant, stream, collected);
      } else {
        TakeUpDoubt(word, state.grant, stream, collected);
      }
      NoteTerms(collected, terms);
      std::ranges::move(collected.chunks, std::back_inserter(pool));
    } else if (!context.standing.HasLost()) {
      context.standing.Become(SearchAwaiting(awaited));
    }
  }
  if (word.committed > 0 && word.committed >= state.SealedEnd().position)
    found.last_is_unsure = false;
  std::vector<Chunk> landed = TakeFollowing(pool, stored);
  found.landed_through = landed.empty() ? stored : landed.back().last;
  // The streams may have freed what a stripe holds that only seems unsure.
  std::ranges::move(pool, std::back_inserter(landed));
  found.landed = TakeFollowing(landed, state.SealedEnd().position);
  for (const auto& [first, term] : terms) {
    if (first <= found.end() && IsNewTo(state.history, state.SealedEnd().position, term)) {
      state.AddTerm(term);
    }
  }
  for (auto& [stream, collected] : heard) {
    // Nobody was told of a batch behind a gap, and this log will never have it.
    if (collected.unsure && state.grant.is_own()) {
      std::erase_if(*collected.unsure, [&](const Chunk& one) { return one.first > found.end(); });
    }
    context.unsure.NoteAnswer(stream, collected.context, collected.unsure);
  }
  co_return word;
}

}  // namespace harbor
