#include "log/owner/open_log.h"

#include "cluster/members/records/alone_rules.h"
#include "cluster/members/records/pact_rules.h"
#include "log/format/landed_ends.h"
#include "log/format/step_back.h"
#include "log/owner/waking.h"
#include "log/takeover/new_term.h"

namespace harbor {
namespace {

// etcd takes requests of 1.5 MiB, and a takeover may add the last stripes.
constexpr size_t kMostLandedBytesInEtcd = 512 * kKiB;

const PeerEvidence* FindEvidence(const DirectoryState& state, std::string_view peer) {
  const Peer* entry = state.settings.FindPeer(peer);
  if (entry == nullptr || !state.peer_evidence) return nullptr;
  const auto found = state.peer_evidence->find(entry->name);
  if (found == state.peer_evidence->end()) return nullptr;
  const PeerEvidence& evidence = found->second;
  return evidence.peer == entry->id ? &evidence : nullptr;
}

// Whether clients must be refused, since a standby may have been promoted. Heartbeats go on.
bool LacksLease(OpenLog& open_log) {
  LogContext& context = open_log.context;
  const Settings& bound = open_log.state().settings;
  const PactLease& lease = context.cluster.lease();
  const Pact* pact = PactToObey(bound, context.cluster.settings());
  if (lease.presumed() && bound.witness) {
    return lease.Left((pact != nullptr ? *pact : *lease.presumed()).number) == Duration{};
  }
  return pact != nullptr && lease.Left(pact->number) == Duration{} &&
         context.first_lease.Left(pact->number) == Duration{};
}

}  // namespace

Position StoredWatermark(const DirectoryState& state, Position last, std::string_view peer) {
  const PeerEvidence* evidence = FindEvidence(state, peer);
  if (evidence == nullptr || evidence->era != state.settings.era) return 0;
  const auto [stored, term] = evidence->once_confirmed;
  // This log may have gone back since.
  return stored <= last && state.history.Has(stored, term) ? stored : 0;
}

class OpenLog::Served final : public ServedLog {
 public:
  explicit Served(OpenLog& open_log) : open_log_(&open_log) {}

  void Detach() {
    last_settings_ = open_log_->state().settings;
    last_position_ = open_log_->entries.last();
    if (open_log_->WatermarksAreOfThisEra()) last_watermarks_ = open_log_->watermarks();
    for (const Peer& peer : last_settings_.peers) {
      if (const Filter* told = open_log_->FilterToldBy(peer.name)) last_filters_[peer.name] = *told;
    }
    open_log_ = nullptr;
    watermark_moved_.Notify();
  }

  Future<Position> Submit(std::shared_ptr<Job> job) override {
    if (closed()) return Gone<Position>();
    if (!open_log_->context.writable() && open_log_->context.ExpectsNodes(opened_at_)) {
      return Failed<Position>(Fault::kNotOwner, "the log is waiting for nodes to start");
    }
    if (LacksLease(*open_log_))
      return Failed<Position>(Fault::kUnavailable, LeaseHasLapsed().what());
    return open_log_->executor.Submit(std::move(job));
  }

  Future<Position> Read(std::shared_ptr<Job> job) override {
    if (closed()) return Gone<Position>();
    ++open_log_->reads;
    return Start(open_log_->scope, ReadCaughtUp(std::move(job)));
  }

  Instant TickAfter(Instant time, Duration period) const override {
    return closed() ? Instant{} : open_log_->executor.tick().SiteTickAfter(time, period);
  }

  std::shared_ptr<KeyWaiters> waiters() override {
    if (waiters_) return waiters_;
    waiters_ = std::make_shared<KeyWaiters>();
    if (!closed()) open_log_->scope.Spawn(WakeWaiters(open_log_->entries, waiters_, committed()));
    return waiters_;
  }

  Position committed() const override {
    return closed() ? last_position_ : open_log_->entries.last();
  }

  Task<Position> ConfirmLast() override {
    if (closed()) return Gone<Position>().Get();
    return Start(open_log_->scope, ConfirmSureLast()).Get();
  }

  std::optional<uint64_t> ExpectProof() override {
    if (closed() || open_log_->proof.EndOfPatience() <= Now()) return std::nullopt;
    if (!settings().TakesWrites() || open_log_->context.unsure.since()) return std::nullopt;
    return open_log_->proof.NextMoment();
  }

  Task<Done> AwaitProof(uint64_t moment) override {
    if (closed()) return Gone<Done>().Get();
    OwnershipProof& proof = open_log_->proof;
    const Instant ask_at = proof.RoundsAreSlow() ? proof.EndOfPatience() : Now();
    return Start(open_log_->scope, proof.ProveAfter(moment, ask_at)).Get();
  }

  Task<std::vector<RunPtr>> ReadLog(Position from, size_t byte_limit, Priority priority) override {
    if (closed()) return Gone<std::vector<RunPtr>>().Get();
    return Start(open_log_->scope, ReadConfirmed(from, byte_limit, priority)).Get();
  }

  TermId TermAt(Position position) const override {
    if (closed()) Fail(Fault::kNotOwner, "the log has moved to another node");
    return position <= committed() ? open_log_->state().history.IdAt(position) : TermId{};
  }

  bool MayHaveForkedBy(Position position) const override {
    if (closed()) Fail(Fault::kNotOwner, "the log has moved to another node");
    return open_log_->state().MayHaveForkedBy(position);
  }

  bool KeptKeyAt(BytesView key, Position position) const override {
    if (closed()) Fail(Fault::kNotOwner, "the log has moved to another node");
    return open_log_->state().KeptKeyAt(key, position);
  }

  LogTime DatesAt(Position position, WallMs time_ms) const override {
    if (closed()) Fail(Fault::kNotOwner, "the log has moved to another node");
    return open_log_->state().history.DatesAt(position, time_ms);
  }

  void RequireNotOutranked() const override {
    if (closed()) return;
    if (open_log_->IsOutranked()) {
      Fail(Fault::kUnavailable, "another cluster has been promoted, and this one is out of date");
    }
    if (LacksLease(*open_log_)) throw LeaseHasLapsed();
  }

  std::optional<Position> Watermark(std::string_view peer) const override {
    if (!closed() && !open_log_->WatermarksAreOfThisEra()) return std::nullopt;
    return (closed() ? last_watermarks_ : open_log_->watermarks()).Of(peer);
  }

  Position SeedReach(std::string_view peer) const override {
    if (closed() || !open_log_->WatermarksAreOfThisEra()) return 0;
    open_log_->confirming_at = Now();
    return open_log_->watermarks().SeedReach(peer);
  }

  const Filter& FilterAt(const Peer& peer) const override {
    const Filter* told = FilterToldBy(peer.name);
    return told != nullptr ? *told : peer.filter;
  }

  bool KnowsFilterOf(std::string_view peer) const override { return FilterToldBy(peer) != nullptr; }

  bool MayLead(std::string_view peer) const override { return !network_.IsReceiver(peer); }

  bool AnswersAlone() const override {
    if (closed() || !settings().alone || open_log_->context.cluster.lease().presumed())
      return false;
    return harbor::AnswersAlone(settings(),
                                [this](std::string_view peer) { return !MayLead(peer); });
  }

  uint64_t LastReceiptFrom(std::string_view peer) const override {
    const auto found = last_receipts_.find(peer);
    return found == last_receipts_.end() ? 0 : found->second;
  }

  void NoteReceipt(const std::string& peer, uint64_t number) { last_receipts_[peer] = number; }

  bool Beat() override { return !closed() && open_log_->executor.Beat(); }

  void AskForReceipts() override {
    Beat();
    if (closed()) return;
    open_log_->receipts_wanted_after = NextReceiptNumber();
    open_log_->receipts_wanted.Notify();
  }

  const Settings& settings() const override {
    return closed() ? last_settings_ : open_log_->state().settings;
  }
  bool closed() const override { return open_log_ == nullptr; }
  Signal& watermark_moved() override { return watermark_moved_; }

 private:
  template <class T>
  static Future<T> Gone() {
    return Failed<T>(Fault::kNotOwner, "the log has moved to another node");
  }

  const Filter* FilterToldBy(std::string_view peer) const {
    if (!closed()) return open_log_->FilterToldBy(peer);
    const auto found = last_filters_.find(peer);
    return found == last_filters_.end() ? nullptr : &found->second;
  }

  // With enough nodes, the log soon opens again or stores those keys' entries.
  void PutOffWhileUnsure() const {
    const std::optional<Instant> since = open_log_->context.unsure.since();
    if (since && open_log_->context.ExpectsNodes(*since)) {
      Fail(Fault::kNotOwner, "the log's last change is about to be stored again");
    }
  }

  void PutOffWhileInArrears() const {
    if (open_log_->IsInArrears()) {
      Fail(Fault::kNotOwner, "the log is catching up with its source after a restart");
    }
  }

  Task<Position> ReadCaughtUp(std::shared_ptr<Job> job) {
    RequireNotOutranked();
    co_await open_log_->landed.CatchUp();
    PutOffWhileInArrears();
    if (open_log_->context.unsure.has_keys()) PutOffWhileUnsure();
    co_return co_await open_log_->executor.Read(std::move(job));
  }

  Task<Position> ConfirmSureLast() {
    const Position last = co_await open_log_->ConfirmLast();
    PutOffWhileInArrears();
    PutOffWhileUnsure();
    open_log_->context.unsure.RequireNone();
    // A seed puts the log's end at its start, long before the rows are there.
    if (!open_log_->whole()) Fail(Fault::kUnavailable, "the log is being seeded");
    co_return last;
  }

  Task<std::vector<RunPtr>> ReadConfirmed(Position from, size_t byte_limit, Priority priority) {
    // A former owner would show the log ending too early.
    co_await ConfirmSureLast();
    co_return co_await open_log_->entries.Read(from, byte_limit, priority);
  }

  OpenLog* open_log_;
  const Network& network_ = open_log_->context.cluster.network();
  const Instant opened_at_ = Now();
  Settings last_settings_;
  Position last_position_ = 0;
  Watermarks last_watermarks_;
  std::map<std::string, Filter, std::less<>> last_filters_;
  std::map<std::string, uint64_t, std::less<>> last_receipts_;
  std::shared_ptr<KeyWaiters> waiters_;  // Once a client has blocked.
  Signal watermark_moved_;
};

OpenLog::OpenLog(LogContext& own_context, TakenOver taken, EngineFactory& engines,
                 Repairer& repairer)
    : LogStore(own_context, taken, repairer, [this] { return entries.last_change(); }),
      entries(context, *directory, writer.get(), std::move(taken.landed)),
      applier(context, *directory, entries, engines),
      landed(context, *directory, entries, applier, proof, turn, arrears),
      executor(context, *directory, entries, applier, proof, turn),
      trimmer(context, *directory, writer.get(), entries, applier, catalog, watermarks_),
      scope(context.CloseOnError()),
      served_(std::make_shared<Served>(*this)) {
  if (context.writable()) scope.Spawn(BindSettings());
  add_landed = [this](Pointer::Ends& ends) {
    if (!state().grant.is_own()) return;
    ends.grant_is_spent = entries.stored() == entries.last();
    if (ends.grant_is_spent) return;
    if (auto landed = entries.Unstored(kMostLandedBytesInEtcd)) {
      SetLanded(context.cluster.stripe_keys(), ends, std::move(*landed));
    }
  };
}

OpenLog::~OpenLog() {
  scope.Cancel();
  served_->Detach();
}

std::shared_ptr<ServedLog> OpenLog::served() const { return served_; }

uint64_t OpenLog::era() const {
  const Term* term = state().history.At(entries.last());
  const uint64_t own = state().settings.TakesWrites() ? state().settings.era : 0;
  return std::max(own, term != nullptr ? term->era : 0);
}

void OpenLog::MoveWatermark(const std::string& peer, WatermarkMove move, uint64_t receipt) {
  if (move.kind == WatermarkMove::Kind::kWithdraw) {
    move.position = StoredWatermark(state(), entries.last(), peer);
  }
  if (!watermarks_.Move(peer, move)) return;
  if (const std::optional<Position> position = watermarks_.Of(peer)) {
    // The log is trimmed up to it.
    HARBOR_CHECK(*position <= entries.last());
    served_->NoteReceipt(peer, receipt);
    // A primary's entry reaches a peer only once it is committed.
    if (state().settings.TakesWrites() && !context.unsure.has_keys()) {
      context.unsure.NoteStored(*position);
    }
  }
  served_->watermark_moved().Notify();
}

void OpenLog::SetSeedStart(const std::string& peer, Position position) {
  HARBOR_CHECK(position <= entries.last() && !watermarks_.Of(peer));
  watermarks_.SetSeedStart(peer, position);
}

void OpenLog::SetSeedReach(const std::string& peer, Position position) {
  HARBOR_CHECK(position <= entries.last());
  watermarks_.SetSeedReach(peer, position);
  served_->watermark_moved().Notify();
}

Position OpenLog::LastConfirmedBy(std::string_view peer) const {
  return watermarks_.LastConfirmedBy(peer).value_or(StoredWatermark(state(), entries.last(), peer));
}

Position OpenLog::MayHaveConfirmed(std::string_view peer) const {
  return std::max(inherited_, watermarks_.Highest(peer));
}

bool OpenLog::IsInArrears() const {
  if (!state().settings.TakesEntries()) return false;
  return arrears.PutOffReads(entries.last()) || (arrears.lack() && Lacks(*arrears.lack()));
}

bool OpenLog::Lacks(const KnownLack& told) const {
  const Position last = entries.last();
  if (last >= told.confirmed || !state().settings.TakesEntries() || !whole()) return false;
  const Term* term = state().history.At(last);
  const bool is_accepted = state().accepted_end && last <= *state().accepted_end;
  return term != nullptr && !is_accepted && told.AppliesTo(ReignOf(*term), last);
}

const PeerEvidence* OpenLog::EvidenceOf(std::string_view peer) const {
  return FindEvidence(state(), peer);
}

const Filter* OpenLog::FilterToldBy(std::string_view peer) const {
  const auto found = peer_filters.find(peer);
  if (found != peer_filters.end()) return &found->second;
  const PeerEvidence* evidence = EvidenceOf(peer);
  return evidence != nullptr ? &evidence->filter : nullptr;
}

bool OpenLog::WatermarksAreOfThisEra() const { return watermarks_.era() == state().settings.era; }

void OpenLog::ForgetWatermarks() {
  watermarks_ = Watermarks(state().settings.era);
  served_->watermark_moved().Notify();
}

void OpenLog::YieldTo(const Reign& later) {
  if (state().settings.TakesWrites()) executor.Depose();
  if (!yielded_to_.Supersedes(later)) yielded_to_ = later;
}

bool OpenLog::IsOutranked() const {
  const Settings& bound = state().settings;
  if (bound.TakesEntries() || IsBranchLog(id()) || state().history.terms.empty()) return false;
  const Term& term = state().history.terms.back();
  const Reign own = bound.TakesWrites() ? Reign{term.founder, bound.era, bound.followed.stamp}
                                        : Reign{term.founder, term.era, term.stamp};
  // Below full width a log binds no settings.
  const auto outranks = [&own](const Settings& settings) {
    return settings.IsFrozen() && settings.followed.Supersedes(own);
  };
  return yielded_to_.Supersedes(own) || outranks(bound) || outranks(context.cluster.settings());
}

Task<Position> OpenLog::ConfirmLast() {
  co_await landed.CatchUp();
  co_await proof.Prove();
  co_return entries.last();
}

Task<> OpenLog::Checkpoint() {
  co_await landed.CatchUp();
  if (context.writable()) co_await entries.Store();
  co_await trimmer.CheckpointNow();
  co_await repair->CollectGarbage();
}

Task<> OpenLog::BindSettings() {
  // The log may have bound this pact long ago, in a directory that was lost.
  const Added<Pact> pact_at_opening = context.cluster.settings().pact;
  while (true) {
    while (context.cluster.settings().version <= state().settings.version) {
      co_await context.cluster.changed().Wait();
    }
    const auto in_turn = co_await turn.Lock();
    co_await landed.Revoke();
    if (IsPromotedUnfilled(context, state(), entries.last())) {
      Fail(Fault::kNotOwner, "it was promoted before it was seeded");
    }
    Edit edit{.settings = context.cluster.settings().OfLog(id())};
    const std::optional<Widening>& widening = state().widening;
    if (!edit.settings->TakesWrites() && widening && widening->at > entries.last()) {
      // The takeover drops its empty term, and so gives the copy its filter back.
      Fail(Fault::kNotOwner, "going back to position {}", entries.last());
    }
    const Settings& bound = state().settings;
    const bool promoted = !bound.TakesWrites() || bound.era != edit.settings->era;
    if (edit.settings->TakesWrites() && promoted && IsWhole(state(), entries.last())) {
      edit.term = NewTerm(*edit.settings, state().history, entries.last());
    }
    if (!pact_at_opening || edit.settings->pact != *pact_at_opening) {
      context.first_lease.BeginIfNew(bound, *edit.settings);
    }
    co_await directory->Commit(std::move(edit)).Get();
  }
}

void OpenLog::RequireCheckpointAt(Position last) const {
  if (!whole() || last < state().checkpoints.front().high.position) {
    Fail(Fault::kRefused, "log {} has no checkpoint as old as position {}", Raw(id()), last);
  }
}

Task<> OpenLog::Rewind(Position last, uint64_t settings_version) {
  const auto in_turn = co_await turn.Lock();
  // The version keeps a delayed request from dropping entries that came later.
  const Settings& bound = state().settings;
  if (!bound.role.Is<roles::GoingBack>() || bound.version != settings_version) {
    Fail(Fault::kRefused, "the cluster's settings changed while log {} was to go back", Raw(id()));
  }
  if (last >= entries.last() && (last > 0 || !state().seed.copying)) {
    co_await proof.Prove();
    co_return;
  }
  const auto no_trimming = co_await trimmer.turn().Lock();
  if (last > 0) RequireCheckpointAt(last);
  executor.Stop();
  co_await directory->Commit({.rewind_to = last}).Get();
  context.Close(Error(Fault::kNotOwner, fmt::format("going back to position {}", last)));
  Fail(Fault::kNotOwner, "log {} is going back; ask again", Raw(id()));
}

Task<> OpenLog::Quiesce() {
  executor.Stop();
  quiesced_ = co_await turn.Lock();
  if (context.writable() && state().settings.TakesWrites()) co_await landed.Revoke();
}

}  // namespace harbor
