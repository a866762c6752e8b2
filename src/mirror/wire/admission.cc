#include "mirror/wire/admission.h"

#include <algorithm>

namespace harbor {

Reign ReignOf(const Settings& settings, const History& history, Position last) {
  const Term* term = history.At(last);
  if (settings.TakesWrites()) {
    return {term != nullptr ? term->founder : settings.founder(), settings.era,
            settings.followed.stamp};
  }
  return term != nullptr ? Reign{term->founder, term->era, term->stamp} : Reign{};
}

Reign LatestKnown(const Reign& followed, const Reign& own) {
  return own.empty() || followed.Supersedes(own) ? followed : own;
}

ReignStanding StandingOf(const Reign& source, const Reign& followed, const Reign& own) {
  if (source.empty() || source.IsForeignTo(followed) || source.IsForeignTo(own)) {
    return ReignStanding::kForeign;
  }
  if (followed.Supersedes(source) || own.Supersedes(source)) return ReignStanding::kSuperseded;
  return source == followed ? ReignStanding::kFollowed : ReignStanding::kToBeJoined;
}

std::string_view RefusalFor(ReignStanding standing) {
  HARBOR_CHECK(standing != ReignStanding::kFollowed);
  if (standing == ReignStanding::kForeign) return "the peer holds other data, from another primary";
  if (standing == ReignStanding::kSuperseded) return "the peer follows a later promotion";
  return "the peer has yet to join this era";
}

void CheckSource(const DirectoryState& state, Position end, const Reign& source) {
  const Settings& settings = state.settings;
  if (!settings.TakesEntries()) Fail(Fault::kRefused, "the peer is not a standby");
  const ReignStanding standing =
      StandingOf(source, settings.followed, ReignOf(settings, state.history, end));
  if (standing != ReignStanding::kFollowed) Fail(Fault::kRefused, "{}", RefusalFor(standing));
}

void CheckFills(const Settings& settings, const Filter& offered) {
  if (settings.kept && !offered.Covers(*settings.kept)) {
    Fail(Fault::kRefused,
         "the peer is meant to hold keys that this source does not ship; `harbor rejoin --reseed` "
         "there changes that");
  }
}

void CheckFollows(const DirectoryState& state, Position end, const Batch& batch) {
  const Chunk& chunk = batch.chunk;
  if (batch.term.first == 0 || batch.term.first > chunk.first || chunk.first > chunk.last) {
    Fail(Fault::kInvalid, "a batch lies outside its own term");
  }
  const Seed& seed = state.seed;
  if (seed.copying) Fail(Fault::kRefused, "the peer is being seeded");
  const bool ends_seed = end < seed.ready_at && seed.ready_at <= chunk.last;
  if (ends_seed && !seed.EndsIn(batch.term.id, batch.route.from, batch.term.era)) {
    Fail(Fault::kRefused, "the peer's seed has rows from a fork of this log");
  }
  if (end == 0) CheckFills(state.settings, batch.filter);
  if (end > 0 && batch.filter != state.origin.filter) {
    Fail(Fault::kRefused, "the peer's copy has another filter");
  }
  const Position before = chunk.first - 1;
  if (before > end) Fail(Fault::kRefused, "a batch would leave a gap after position {}", end);
  const Position shared = std::min(end, chunk.last);
  if (!state.history.Has(shared, shared == before ? batch.term_before : batch.term.id)) {
    Fail(Fault::kRefused, "the peer's log is a fork of this one");
  }
}

Error DisksAreFull() { return {Fault::kNoSpace, "the peer's disks are full"}; }

Error DamageAtPeer(std::string_view why) {
  return {Fault::kCorrupt, fmt::format("the peer's copy cannot be relied on: {}", why)};
}

Predecessor PredecessorAt(const std::string& peer, const SinkState& sink, const Settings& own) {
  const bool has_led = std::ranges::count(sink.primaries, own.name) > 0;
  return {peer, has_led ? own.name : sink.origin_name, LatestKnown(sink.followed, sink.reign)};
}

bool Replaces(const Settings& own, const Predecessor& predecessor) {
  return own.LeadsFirstEra() && predecessor.name == own.name &&
         predecessor.reign.IsForeignTo({own.id});
}

}  // namespace harbor
