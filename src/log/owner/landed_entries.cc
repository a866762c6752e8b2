#include "log/owner/landed_entries.h"

#include <algorithm>

#include "cluster/members/placement/landing_streams.h"
#include "core/runtime/racers.h"
#include "core/runtime/ticks.h"
#include "log/commit/node_tick.h"
#include "log/takeover/landed_tail.h"
#include "log/takeover/takeover.h"

namespace harbor {
namespace {

constexpr Duration kRelayInterval = 10ms;
constexpr Duration kCatchUpPatience = 5s;
constexpr Duration kLongestUnserved = 3s;  // Longer than a takeover.
constexpr Duration kGrantRetryInterval = 200ms;
// Compressed. Less is quicker to unpack than to hand to another thread.
constexpr size_t kInlineCollectedBytes = 2 * kInlineBytes;

// A stream that has lost data fails until an operator accepts that, and remembers it afterwards.
bool Voids(Result<Collected>& answer, const Grant& grant, LogId stream) {
  if (!answer.ok()) return answer.Is(Fault::kCorrupt);
  return answer->is_void || answer->mishaps.lost_in > grant.Since(stream);
}

}  // namespace

LandedEntries::LandedEntries(LogContext& context, Directory& directory, LogEntries& entries,
                             Applier& applier, OwnershipProof& proof, Mutex& turn, Arrears& arrears)
    : context_(context),
      directory_(directory),
      entries_(entries),
      applier_(applier),
      proof_(proof),
      turn_(turn),
      arrears_(arrears),
      requests_(context, directory, entries, proof),
      own_(context, directory, entries, requests_, turn),
      catching_up_([this] { return CatchUpOnce(); }),
      storing_(context.CloseOnError()),
      scope_(context.CloseOnError()) {
  // One that is moving may not be open at its new streams.
  if (!grant().is_own() && StreamsToOffer() == grant().streams) offered_ = grant().streams;
  scope_.Spawn(Run());
  scope_.Spawn(KeepGrantMoving());
  scope_.Spawn(RevokeWhenDue());
}

Task<> LandedEntries::CatchUp() {
  // An own grant's entries are all here. But a lander may have become sure of some.
  const bool may_have_news = !grant().is_own() || (!context_.writable() && context_.unsure.since());
  if (grant() && may_have_news) co_await catching_up_.Join();
}

Task<> LandedEntries::CatchUpOnce() {
  auto done = co_await Try(
      FirstOf(Finish(CollectAll(Round::kLinearizable)),
              FailAfter(kCatchUpPatience, Fault::kUnavailable,
                        "a landing stream with this log's newest entries is not served")));
  if (done.Is(Fault::kFenced)) CloseLog(done.error());
  *done;
}

void LandedEntries::CloseLog(const Error& reason) {
  context_.Close(reason);
  throw Error(Fault::kNotOwner, reason.what());
}

Task<> LandedEntries::CatchUpTo(Position position) {
  if (entries_.last() < position) co_await FirstOf(CatchUp(), UntilReached(position));
}

Task<> LandedEntries::UntilReached(Position position) {
  while (entries_.last() < position) {
    co_await entries_.grew().Wait();
  }
}

Task<Position> LandedEntries::ConfirmDurable() {
  co_await CatchUp();
  // What is collected after the proof may have landed after an heir's revocation.
  const Position shown = entries_.last();
  const bool has_landed = grant() && !grant().is_own() && entries_.stored() >= narrow_through_;
  co_await proof_.Prove();
  if (context_.standing.IsHeldUp() && entries_.stored() < entries_.last()) {
    Fail(Fault::kUnavailable, "the peer cannot commit: {}", context_.standing.Describe());
  }
  if (!has_landed) {
    co_await entries_.Store();
  } else if (storing_.size() == 0) {
    // A new term is likely to follow, and must wait for this.
    storing_.Spawn(entries_.Store());
  }
  co_return std::max(shown, entries_.stored());
}

void LandedEntries::Remind() {
  reminded_ = true;
  work_.Notify();
}

void LandedEntries::Remind(LogId stream) {
  if (context_.writable() && directory_.state().settings.TakesWrites()) return own_.Remind(stream);
  if (grant().Names(stream)) return Remind();
  // It has only batches of earlier grants, which this frees. A call is sent at once.
  Cluster& cluster = context_.cluster;
  std::ignore =
      cluster.Call(cluster.view().OwnerOf(stream).node, RequestFor(stream, Round::kBackground));
}

Grant LandedEntries::Offered() const {
  // A takeover drops a grant with its empty line, so nothing may land under it yet.
  if (offered_.empty() || !MayLand() || !requests_.HasStoredLastLine()) return {};
  if (offered_ == grant().streams) return grant();
  return {grant().id, grant().term, offered_};
}

Grant LandedEntries::Offer() {
  HARBOR_CHECK(turn_.locked() && !revoking_);
  if (offered_.empty() && MayLand()) {
    wants_grant_ = true;
    work_.Notify();
  }
  return Offered();
}

bool LandedEntries::Covers(const Term& term) const {
  return grant() && !grant().is_own() && grant().id != drained_ && term.line() == grant().term;
}

// It goes on if its caller gives up, since the next term must not be judged by a history that is
// about to change.
Future<> LandedEntries::AddCoveredTerm(Term term) {
  return Start(scope_, RecordCoveredTerm(std::move(term)));
}

Task<> LandedEntries::RecordCoveredTerm(Term term) {
  const auto one_at_a_time = co_await adding_term_.Lock();
  if (!Covers(term) || !IsNewTo(directory_.state().history, entries_.last(), term)) co_return;
  if (!context_.writable()) co_return directory_.ShowLandedTerm(term);
  // Reads would wait for the nodes. An heir that serves only reads need not.
  const auto close_if_too_few = [this] {
    if (!context_.LacksNodes()) return;
    CloseLog(Error(Fault::kNotOwner, "too few nodes are up to record a term that has landed"));
  };
  close_if_too_few();
  const Future<> recorded = directory_.Commit({.term = std::move(term)});
  while (!recorded.ready()) {
    co_await directory_.changed().WaitFor(kGrantRetryInterval);
    if (!recorded.ready()) close_if_too_few();
  }
  co_await recorded.Get();
}

Task<> LandedEntries::Revoke() {
  HARBOR_CHECK(turn_.locked());
  co_await own_.End();
  if (!grant()) co_return;
  if (!revoking_) co_await OrCloseLog(Drain());
  co_await EndRevocation(requests_.StoreAndDropGrant());
}

Task<> LandedEntries::DrainForNewTerm() {
  HARBOR_CHECK(turn_.locked() && grant() && !grant().is_own() && !revoking_);
  scope_.Spawn(MeetLanders(SharedStreamsFor(context_.cluster.view(), sender_)));
  return OrCloseLog(Drain());
}

Task<> LandedEntries::BeginTerm(Edit edit) {
  HARBOR_CHECK(turn_.locked() && edit.term);
  if (revoking_) return EndRevocation(ReplaceGrant(std::move(edit)));
  return Finish(directory_.Commit(std::move(edit)).Get());
}

// Three edits in one record, each of which a release before this can replay.
Task<> LandedEntries::ReplaceGrant(Edit new_term) {
  HARBOR_CHECK(drained_ == grant().id && entries_.stored() == entries_.last());
  const TermId term = new_term.term->line();
  std::vector<LogId> streams = SharedStreamsFor(context_.cluster.view(), sender_);
  // An heir of an earlier release would forget an empty term, and keep its grant.
  const bool may_grant =
      directory_.state().settings.level >= FormatLevel::kContinuity && MayGrant() &&
      std::ranges::all_of(streams, [this](LogId one) { return requests_.HasHeardLanderOf(one); });
  std::ignore = requests_.DropGrant();
  Future<> last = directory_.Commit(std::move(new_term));
  if (may_grant) last = RecordGrant(term, sender_, std::move(streams));
  co_await last.Get();
  if (may_grant) Remind();
}

// So that the next grant can name them, and opens with one more call.
Task<> LandedEntries::MeetLanders(std::vector<LogId> streams) {
  Gather<Collected> answers;
  for (const LogId stream : streams) {
    if (grant().Names(stream) || requests_.HasHeardLanderOf(stream)) continue;
    answers.Add(Raw(stream), CollectOnce(context_.cluster, RequestFor(stream, Round::kBackground)));
  }
  while (auto answer = co_await answers.Next()) {
    if (!answer->result.ok()) continue;
    requests_.NoteLander(static_cast<LogId>(answer->tag), answer->result->context);
  }
  if (co_await requests_.ProveToNewLanders()) Remind();
}

// A grant that is half closed can neither be used nor replaced. The next owner sorts it out.
Task<> LandedEntries::OrCloseLog(Task<> step) {
  if (const auto done = co_await Try(std::move(step)); !done.ok()) CloseLog(done.error());
}

Task<> LandedEntries::EndRevocation(Task<> record) {
  co_await OrCloseLog(std::move(record));
  HARBOR_CHECK(entries_.stored() == entries_.last());
  revoking_ = false;
  unserved_since_.reset();
}

Task<> LandedEntries::Drain() {
  revoking_ = true;
  offered_.clear();
  co_await CollectAll(Round::kLinearizable);
  // What lands later has no receipt, and once the grant is gone no heir would find it.
  drained_ = grant().id;
  co_await entries_.Store();
}

std::optional<std::string> LandedEntries::WhyUnsound() const {
  if (context_.standing.HasLost()) return "it has lost committed data";
  if (stripes_ == Stripes::kSuspect) return "a stripe of it cannot be read";
  if (grant() && grant().id == voided_) return "entries that had landed may be lost";
  if (applier_.unreadable()) return applier_.problem();
  return std::nullopt;
}

void LandedEntries::NoteStripes(Stripes stripes) {
  stripes_ = stripes;
  if (stripes != Stripes::kReadable) suspicion_.Notify();
}

LandedEntries::Stripes LandedEntries::stripes() const {
  const bool lacks_stream = unserved_since_ && Now() >= *unserved_since_ + kLongestUnserved;
  return std::max(stripes_, lacks_stream ? Stripes::kOutOfReach : Stripes::kReadable);
}

// Receipts need only one stream, but reads, a promotion and an heir need all.
bool LandedEntries::MayLackALander() const {
  return unserved_since_ || !std::ranges::all_of(grant().streams, [this](LogId stream) {
           return requests_.HasHeardLanderOf(stream);
         });
}

// Full landers are no bound on the backlog, since each read empties them.
bool LandedEntries::MayLand() const {
  return context_.options.landing && !WhyUnsound() && stripes() == Stripes::kReadable &&
         !applier_.IsFarBehind();
}

// Than a new grant would, since the site has grown or shrunk, or its streams have met on a machine.
bool LandedEntries::NamesOtherStreams() const {
  return granted_for_ &&
         grant().streams != SharedStreamsFor(context_.cluster.view(), *granted_for_);
}

Task<> LandedEntries::RevokeWhenDue() {
  for (std::tuple<GrantId, uint64_t, NodeId, NodeId> found_fit;;) {
    co_await suspicion_.Wait(NextTick(kGrantRetryInterval));
    if (!grant() || grant().is_own()) continue;
    if (MayLackALander()) Remind();
    if (!context_.writable()) continue;
    const View& view = context_.cluster.view();
    const std::tuple present(grant().id, context_.cluster.members_version(),
                             view.OwnerOf(grant().streams.front()).node,
                             view.OwnerOf(grant().streams.back()).node);
    if (MayLand() && (MayMoveGrant() || present == found_fit || !NamesOtherStreams())) {
      found_fit = present;
      continue;
    }
    // This closes it where it can. A revocation would hold the turn until every lander answers.
    if (!co_await CollectAll(Round::kBackground)) continue;
    const auto turn = co_await turn_.Lock();
    co_await Revoke();
  }
}

Task<> LandedEntries::Run() {
  while (true) {
    while (!reminded_ && !wants_grant_) {
      co_await work_.Wait();
    }
    // The landers then fill up and refuse batches, which slows the source.
    co_await applier_.CatchUpTo(kMaxUnappliedBytes);
    reminded_ = false;
    const NodeId sender = sender_;
    const std::vector<LogId> streams =
        grant() ? StreamsToCollect() : SharedStreamsFor(context_.cluster.view(), sender);
    const bool all_answered = co_await CollectFrom(streams, Round::kBackground);
    // A stream that was never created could not be taken over below full width, and so nor could
    // this log.
    if (wants_grant_ && all_answered && !grant()) co_await MakeGrant(sender, streams);
    if (co_await requests_.ProveToNewLanders()) reminded_ = true;
    if (wants_grant_ && !reminded_) co_await Sleep(kGrantRetryInterval);
    wants_grant_ = false;
  }
}

bool LandedEntries::MayGrant() const {
  return MayLand() && directory_.state().settings.TakesEntries() && requests_.MayGrant();
}

Task<> LandedEntries::MakeGrant(NodeId sender, std::vector<LogId> streams) {
  const auto turn = co_await turn_.Lock();
  if (grant() || !MayGrant()) co_return;
  co_await RecordGrant(directory_.state().history.terms.back().line(), sender, std::move(streams))
      .Get();
  reminded_ = true;
}

Future<> LandedEntries::RecordGrant(TermId term, NodeId sender, std::vector<LogId> streams) {
  Grant made{requests_.next_id(), term, std::move(streams)};
  for (const LogId stream : made.streams) {
    made.since.push_back(requests_.LanderOf(stream));
  }
  granted_for_ = sender;
  return directory_.Commit({.grant = std::move(made)});
}

Collect LandedEntries::RequestFor(LogId stream, Round round) {
  const bool live = !grant().is_own() && !revoking_ && MayLand() && !IsLeaving(stream);
  const Duration interval = context_.options.store_interval;
  const Duration period = interval * (context_.node->HasManyLogs() ? 2 : 1);
  const Instant together = NextTickOfNode(context_.cluster.self(), period, Now() + interval / 8);
  const Duration remind = is_relayed && is_relayed() ? kRelayInterval : together - Now();
  Collect request = requests_.For(stream, live, remind);
  request.linearizable = round == Round::kLinearizable;
  return request;
}

// A takeover asks the source what it has confirmed, and makes a new grant. With too few nodes it
// might not end, so then this owner asks.
void LandedEntries::HeedDoubt(LogId stream, Epoch doubted_in) {
  if (!context_.LacksNodes()) {
    CloseLog(Error(Fault::kNotOwner, "a landing stream could not be sure of its end"));
  }
  if (std::exchange(doubts_heeded_[stream], doubted_in) != doubted_in) arrears_.Doubt();
}

Task<bool> LandedEntries::CollectFrom(std::vector<LogId> streams, Round round) {
  const Grant asked = grant();
  const std::shared_ptr<Empty> under_way = collecting_;
  const auto collect = round == Round::kLinearizable ? CollectUntilAnswered : CollectOnce;
  Gather<Collected> answers;
  for (size_t i = 0; i < streams.size(); ++i) {
    answers.Add(i, collect(context_.cluster, RequestFor(streams[i], round)));
  }
  size_t answered = 0;
  size_t open = 0;
  bool at_full_width = true;
  std::vector<Chunk> pool;
  LandedTerms terms;
  while (auto answer = co_await answers.Next()) {
    if (answer->result.Is(Fault::kFenced)) *answer->result;
    if (asked && !asked.is_own() && Voids(answer->result, asked, streams[answer->tag])) {
      voided_ = std::max(voided_, asked.id);
    }
    if (!answer->result.ok()) continue;
    Collected& collected = *answer->result;
    if (!grant().is_own() && MayLackConfirmed(grant(), streams[answer->tag], collected.mishaps)) {
      HeedDoubt(streams[answer->tag], collected.mishaps.doubted_in);
    }
    ++answered;
    open += collected.open ? 1 : 0;
    at_full_width &= collected.writable;
    requests_.NoteLander(streams[answer->tag], collected.context);
    context_.unsure.NoteAnswer(streams[answer->tag], collected.context, collected.unsure);
    NoteTerms(collected, terms);
    std::ranges::move(collected.chunks, std::back_inserter(pool));
    // What lands under an own grant after its takeover may be unknown to a later heir.
    if (grant().id == asked.id && !asked.is_own()) {
      co_await Absorb(TakeFollowing(pool, entries_.last()), terms, at_full_width);
    }
  }
  if (asked && !asked.is_own() && open == asked.streams.size() && grant() == asked && !revoking_) {
    offered_ = StreamsToOffer();
  }
  if (answered == streams.size()) unserved_since_.reset();
  if (answered < streams.size() && asked && grant() == asked && !unserved_since_) {
    unserved_since_ = Now();
  }
  co_return answered == streams.size();
}

Task<> LandedEntries::Absorb(std::vector<Chunk> chunks, const LandedTerms& terms,
                             bool at_full_width) {
  const GrantId under = grant().id;
  // No entry is shown, or stored, before its term.
  for (const auto& [first, term] : terms) {
    if (chunks.empty() || first > chunks.back().last || grant().id != under) break;
    if (first > entries_.last()) co_await AddCoveredTerm(term).Get();
  }
  size_t bytes = 0;
  for (const Chunk& chunk : chunks) {
    bytes += chunk.bytes.size();
  }
  // Keys are unsure by whole runs.
  auto unpack = [chunks = std::move(chunks), may_join = !context_.unsure.since()]() mutable {
    std::vector<Unpacked> unpacked = UnpackChunks(std::move(chunks));
    return may_join ? JoinTiny(std::move(unpacked)) : std::move(unpacked);
  };
  std::vector<Unpacked> landed =
      co_await BlockingIf(bytes > kInlineCollectedBytes, std::move(unpack));
  // After a revocation the log may go on in another term.
  if (!grant() || grant().id != under || under == drained_) co_return;
  for (const Unpacked& part : landed) {
    bytes_collected_ += part.chunk.bytes.size();
  }
  entries_.Absorb(std::move(landed));
  if (!at_full_width) narrow_through_ = entries_.last();
}

}  // namespace harbor
