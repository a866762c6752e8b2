#include "node/joining/membership.h"

#include <spdlog/spdlog.h>

#include "cluster/members/placement/domains.h"
#include "cluster/members/placement/former_owners.h"
#include "cluster/members/records/branch_addresses.h"
#include "cluster/members/records/first_settings.h"
#include "cluster/members/records/levels.h"
#include "core/cipher/keyring.h"
#include "core/runtime/backoff.h"
#include "node/joining/domain_change.h"
#include "node/joining/earlier_cluster.h"
#include "node/joining/key_keeper.h"

namespace harbor {
namespace {

// So long without an answer from any node that is marked up, and those marks are taken to be stale.
constexpr Duration kSiteSilence = 10s;
// After a try that took so long, etcd may be swamped, so a large site's next tries are spread out.
constexpr Duration kSlowJoin = 2s;
constexpr Duration kSpreadPerNode = 50ms;
constexpr Duration kSuccessorCheckInterval = 1s;

Task<bool> AnyNodeAnswers(Network& network, const View& view) {
  Gather<NodeIdentity> answers;
  for (const auto& [id, member] : view.members) {
    if (member.Alive()) answers.Add(0, network.Call(CalleeFor(view, member), GetIdentity{}));
  }
  while (auto answer = co_await answers.Next()) {
    if (answer->result.ok()) co_return true;
  }
  co_return false;
}

// A restore brings back an earlier process's record, which must not be taken for a successor's.
// Others may have marked that process down since.
bool HasLostRegistration(const Member& self, const View& before, const View& after) {
  const Member* earlier = before.Find(self.id());
  const Member* present = after.Find(self.id());
  const std::string key = MemberKey(self.name);
  if (present == nullptr || after.RevisionOf(key) <= before.RevisionOf(key)) return true;
  return earlier != nullptr && present->incarnation == earlier->incarnation &&
         present->incarnation != self.incarnation;
}

// A recovery leaves records with no incarnation.
bool IsOfAnotherProcess(const Member& record, const Member& self) {
  return record.incarnation != self.incarnation && record.incarnation != Incarnation{};
}

// After a restore, a node that stayed up may relay the record of this one's predecessor. It may
// even mark that down in etcd, since revisions repeat. So only a live record in etcd counts.
bool HasLiveSuccessor(const View& stored, const Member& self) {
  const Member* record = stored.Find(self.id());
  return record != nullptr && record->up && IsOfAnotherProcess(*record, self);
}

Task<View> ReadSettingsAndRecord(MetaStore& meta, const Member& self) {
  const auto outcome = co_await meta.Commit({.get = {SettingsKey(), MemberKey(self.name)}});
  View stored;
  for (const MetaStore::Record& record : outcome.got) {
    stored.Merge(record);
  }
  co_return stored;
}

}  // namespace

Task<> Membership::Load() {
  identity_ = co_await LoadIdentity(disk_);
  if (identity_ && identity_->node != self_.name) {
    Fail(Fault::kRefused, "the data folder belongs to node {}, not {}", identity_->node,
         self_.name);
  }
  has_old_identity_ = identity_ && co_await IdentityIsFromBeforeRosters(disk_);
  co_await HeedLabels();
  was_superseded_ = co_await WasSuperseded(disk_);
  const Identity identity = identity_.value_or(Identity{});
  store_.RequireGeneration(identity.generation);
  server_.Identify(CalleeFor(identity.cluster, self_).party);
}

// Where the label on the blocks and the identity file disagree, the label is right.
Task<> Membership::HeedLabels() {
  const std::vector<BlocksLabel> labels = co_await ReadLabels(disk_);
  const BlocksLabel own{identity_ ? identity_->cluster : ClusterId{}, self_.id()};
  if (labels.empty() || labels == std::vector{own}) co_return;
  if (!co_await HoldsBlocks()) co_return co_await SetLabel(disk_, std::nullopt);
  if (labels.size() > 1) {
    Fail(Fault::kRefused, "blocks/ is a mix of several nodes' or clusters' folders");
  }
  if (labels[0].node != self_.id()) {
    Fail(Fault::kRefused, "blocks/ belongs to another node, not to {}", self_.name);
  }
  identity_ = Identity{labels[0].cluster, self_.name, /*generation=*/0, /*blank=*/true};
}

Task<> Membership::Join() {
  std::string last_problem;
  Backoff backoff = BackoffAmong(listed_.size(), 200ms);
  while (true) {
    const Instant began = Now();
    auto joined = co_await Try(TryToJoin());
    if (joined.ok() || joined.Is(Fault::kRefused)) {
      *joined;
      co_return;
    }
    if (std::exchange(last_problem, joined.error().what()) != joined.error().what()) {
      spdlog::warn("waiting to join: {}", last_problem);
    }
    const auto place = static_cast<int64_t>(Raw(self_.id()) % (listed_.size() + 1));
    co_await Sleep(backoff.Next() + (Now() - began >= kSlowJoin ? place * kSpreadPerNode : 0s));
  }
}

Task<> Membership::TryToJoin() {
  View view = co_await relay_.ReadView();
  if (!identity_ && view.OwnerOf(LogId{0}).epoch == Epoch{}) {
    co_await RequireNoEarlierCluster(cluster_, view, listed_, started_at_);
  }
  if (view.settings.version == 0) {
    co_await Create();
    view = co_await relay_.ReadView();
  }
  // It cannot join an etcd from before a `recover`, but must warn the nodes that can.
  if (witness_.Recall().IsLaterThan(view.settings) && !IsMarkedAsRestored(view)) {
    co_await witness_.CheckBeforeJoining(view);
  }
  co_await CheckSettings(view.settings);
  HeedLevel(view.settings);
  co_await RequireKey(cluster_.stripe_keys(), view.settings.data_key.value_or(KeyId{}));
  if (!identity_ && view.Find(self_.id()) == nullptr && co_await HoldsBlocks()) {
    Fail(Fault::kUnavailable,
         "this node has data, but etcd does not know it; run `harbor recover`");
  }
  co_await RequireNoEarlierRelease(cluster_.network(), view, self_.ceiling);
  const bool in_doubt = MayBeAnotherFolderOfItsName(view, self_, DescribeFolder());
  if (in_doubt && !moved_) RefuseAtAnotherAddress(*view.Find(self_.id()));
  if (in_doubt || was_superseded_) co_await YieldToSuccessor(view);
  const bool disk_is_new = !identity_ || identity_->cluster != view.settings.id;
  {
    // Once it has registered, others may call it before it has heard back.
    const auto turn = co_await saving_.Lock();
    co_await AnswerFor(view.settings.id);
  }
  co_await witness_.CheckBeforeJoining(view);
  const Member record = co_await Register(view, disk_is_new);
  co_await Adopt(view.settings.id, view.settings.generation, /*blank=*/false, record.readmitted);
  View later = co_await relay_.ReadView();
  if (LineageKey(later.settings) != LineageKey(view.settings) ||
      HasLostRegistration(self_, view, later)) {
    Fail(Fault::kUnavailable, "etcd lost this node's record");
  }
  has_lost_record_ = false;
  cluster_.Reset(std::move(later));
}

FolderOrigin Membership::DescribeFolder() const {
  if (!identity_ || identity_->blank) return FolderOrigin::kEmpty;
  // An upgrade leaves the identity as it is, and a later folder can lack its roster.
  const bool is_old = has_old_identity_ && roster_.Latest().members.empty();
  return is_old ? FolderOrigin::kFromBeforeRosters : FolderOrigin::kLater;
}

// Otherwise two twins whose supervisors restart them would displace each other for ever.
Task<> Membership::YieldToSuccessor(const View& view) {
  const Member* successor = view.Find(self_.id());
  if (successor != nullptr && successor->Alive()) {
    const auto answer =
        co_await Try(cluster_.network().Call(CalleeFor(view, *successor), GetIdentity{}));
    // Only a node that is up can mark a dead successor down, and there may be none left.
    const bool heard = answer.ok() || co_await AnyNodeAnswers(cluster_.network(), view);
    if (heard || stop_yielding_at_ == kNever) stop_yielding_at_ = Now() + kSiteSilence;
    if (Now() < stop_yielding_at_) {
      Fail(answer.ok() ? Fault::kRefused : Fault::kUnavailable,
           "this folder was superseded by the {} at {}; stop that one first", self_.name,
           successor->address);
    }
  }
  co_await NoteSuperseded(disk_, false);
  was_superseded_ = false;
}

void Membership::HeedLevel(const Settings& settings) {
  is_outgrown_ = is_outgrown_ || settings.level > self_.ceiling;
  RequireCeiling(self_.ceiling, settings);
}

// The level passes a running node only if that is evicted, or etcd has been restored or rebuilt.
Task<> Membership::UntilOutgrown() {
  while (true) {
    // Empty nodes may found another cluster in a lost etcd, and `recover` then needs this one.
    if (cluster_.settings().id == identity_->cluster) HeedLevel(cluster_.settings());
    co_await cluster_.changed().Wait();
  }
}

Task<> Membership::UntilSuperseded() {
  const Address address = co_await AwaitSuccessor();
  std::ignore = co_await Try(NoteSuperseded(disk_, true));
  Fail(Fault::kRefused, "superseded: another process has joined as {}, at {}; this one stops",
       self_.name, address);
}

Task<Address> Membership::AwaitSuccessor() {
  const auto record = [&] { return *cluster_.view().Find(self_.id()); };
  while (true) {
    while (!IsOfAnotherProcess(record(), self_)) {
      co_await cluster_.changed().Wait();
    }
    const Address address = record().address;
    auto stored = co_await Try(ReadSettingsAndRecord(cluster_.meta(), self_));
    // An etcd from before a `recover` may have a predecessor's record, at a higher revision.
    const bool is_old = stored.ok() && stored->settings.generation < identity_->generation;
    if (!is_old && address != self_.address) co_return address;
    if (stored.ok()) {
      if (!is_old && HasLiveSuccessor(*stored, self_)) co_return address;
      has_lost_record_ = IsOfAnotherProcess(record(), self_);
    }
    co_await Sleep(kSuccessorCheckInterval);
  }
}

// The label comes first, so that no block is ever stored without it.
Task<> Membership::AnswerFor(ClusterId cluster) {
  if (server_.self().cluster == cluster) co_return;
  co_await SetLabel(disk_, BlocksLabel{cluster, self_.id()});
  server_.Identify(CalleeFor(cluster, self_).party);
}

Task<> Membership::Create() {
  // Starting afresh would hide the cluster's data, even if this node holds none of it.
  if (identity_ || co_await HoldsBlocks()) {
    Fail(Fault::kUnavailable,
         "etcd is empty, but this node has been in a cluster; run `harbor recover`");
  }
  Settings settings = FirstSettings(initial_, trusted_clusters_);
  settings.level = self_.ceiling;
  const std::optional<CipherKey> key = cluster_.stripe_keys().ring().Newest();
  if (key && settings.level >= FormatLevel::kContinuity) settings.data_key = key->id();
  co_await cluster_.meta().Commit(
      {.expect = {{SettingsKey(), 0}},
       .put = {{SettingsKey(), PackMeta(settings)}, {LineageKey(settings), ""}}});
}

Task<> Membership::CheckSettings(const Settings& settings) {
  if (settings.name != initial_.name) {
    Fail(Fault::kRefused, "etcd holds cluster {}, not {}", settings.name, initial_.name);
  }
  if (settings.code != initial_.code || settings.logs != initial_.logs) {
    Fail(Fault::kRefused,
         "the cluster was created with {} logs and code ({},{}), which cannot change",
         settings.logs, settings.code.k, settings.code.m);
  }
  if (!identity_) co_return;
  // Empty nodes may have founded a cluster in a lost etcd, and may leave it once that is rebuilt.
  const bool foreign =
      identity_->cluster != settings.id && (settings.generation == 0 || co_await HoldsBlocks());
  if (foreign) {
    Fail(Fault::kUnavailable,
         "this node's data is of cluster {:016x}, and etcd holds {:016x}. If etcd was lost, run "
         "`harbor recover`. Otherwise put the right disk back, or set this folder aside, since it "
         "may be the only copy",
         Raw(identity_->cluster), Raw(settings.id));
  }
  if (identity_->generation > settings.generation) {
    Fail(Fault::kUnavailable, "etcd does not match this node's data; run `harbor recover`");
  }
}

Task<bool> Membership::HoldsBlocks() {
  for (uint32_t log = 0; log < initial_.logs; ++log) {
    const CopyList list = co_await store_.List(LogId{log});
    if (!list.copies.empty()) co_return true;
  }
  co_return false;
}

void Membership::RefuseAsEvicted(const Member& known, ClusterId cluster) const {
  const Roster roster = roster_.Latest();
  const auto own = std::ranges::find(roster.members, self_.name, &Member::name);
  // It stays up, since `recover` needs its blocks.
  if (roster.cluster == cluster && own != roster.members.end() &&
      own->duty_changes > known.duty_changes) {
    Fail(Fault::kUnavailable,
         "etcd is older than the disks: this node has joined again since it was evicted; keep its "
         "data, and run `harbor recover --force`");
  }
  Fail(Fault::kRefused,
       "this node was evicted; empty its data folder to let it join again, but keep the contents "
       "while `harbor status` reports lost data");
}

Task<Member> Membership::Register(const View& view, bool disk_is_new) {
  Member record = self_;
  record.up = true;
  record.since_ms = WallNow();
  // While a cluster is being founded, there is no work for a cold node to hold up.
  record.warming = view.OwnerOf(LogId{0}).node != NodeId{};
  record.fullness = store_.usage().fullness;
  record.headroom = store_.usage().headroom;
  if (!disk_is_new) record.readmitted = identity_->readmitted;
  if (const Member* known = view.Find(self_.id())) {
    if (known->name != self_.name) {
      Fail(Fault::kRefused, "the names {} and {} hash alike; rename one", known->name, self_.name);
    }
    RequireSameMachine(*known, self_);
    if (known->duty == Duty::kEvicted && !disk_is_new) RefuseAsEvicted(*known, view.settings.id);
    if (!disk_is_new && !identity_->blank && record.readmitted < known->readmitted) {
      Fail(Fault::kRefused, "this node was evicted, and the {} at {} has since taken its place",
           known->name, known->address);
    }
    record.readmitted = std::max(record.readmitted, known->readmitted);
    record.duty = known->duty;
    record.duty_changes = known->duty_changes;
    if (record.duty == Duty::kEvicted) record.Readmit();
  }
  NoteFormerAddresses(view, record, cluster_.revision_ages().HourOld());
  RequireApartFromBranches(view, record);
  co_await CommitRecord(view, record);
  co_return record;
}

// Either this sees the level that `upgrade finalize` sets, or that sees this node's ceiling. The
// same transaction raises a cluster to the floor, so a node that is refused changes nothing.
Task<> Membership::CommitRecord(const View& view, const Member& record) {
  const std::string key = MemberKey(self_.name);
  const auto of_domain =
      co_await CheckChangeOfDomain(cluster_.meta(), store_, view, roster_.Latest(), self_);
  Settings settings = view.settings;
  for (MetaStore::Revision checked = view.RevisionOf(SettingsKey());;) {
    MetaStore::Transaction join{.expect = {{key, view.RevisionOf(key)}, {SettingsKey(), checked}},
                                .put = {{key, PackMeta(record)}, {std::string(kJoinKey), ""}},
                                .get = {SettingsKey()}};
    join.expect.insert(join.expect.end(), of_domain.begin(), of_domain.end());
    const bool raises = settings.level < FloorOf(self_.ceiling);
    if (raises) {
      RaiseToFloor(self_.ceiling, settings);
      join.put.emplace_back(SettingsKey(), PackMeta(settings));
    }
    const auto outcome = co_await cluster_.meta().Commit(std::move(join));
    if (outcome.applied) {
      if (raises) spdlog::info("raised {} to level {}", settings.name, Raw(settings.level));
      co_return;
    }
    // The settings may change while a large site starts, and reading the whole view costs more.
    View latest;
    latest.Merge(outcome.got.at(0));
    if (latest.LastRevision() <= checked ||
        LineageKey(latest.settings) != LineageKey(view.settings)) {
      Fail(Fault::kUnavailable, "this node's record changed meanwhile");
    }
    HeedLevel(latest.settings);
    // Only an earlier release would have changed the settings, and left them there.
    if (latest.settings.level < FloorOf(self_.ceiling)) {
      Fail(Fault::kUnavailable, "the settings changed meanwhile");
    }
    settings = latest.settings;
    checked = latest.LastRevision();
  }
}

Task<> Membership::Adopt(ClusterId cluster, uint32_t generation, bool blank, uint32_t readmitted) {
  const auto turn = co_await saving_.Lock();
  co_await AnswerFor(cluster);
  if (identity_ && identity_->cluster == cluster) {
    if (identity_->generation >= generation && identity_->blank == blank &&
        identity_->readmitted >= readmitted) {
      co_return;
    }
    readmitted = std::max(readmitted, identity_->readmitted);
    generation = std::max(generation, identity_->generation);
  }
  const Identity identity{cluster, self_.name, generation, blank, readmitted};
  co_await SaveIdentity(disk_, identity);
  identity_ = identity;
  store_.RequireGeneration(generation);
}

Task<> Membership::KeepRecord() {
  while (identity_->generation <= cluster_.settings().generation) {
    co_await Sleep(200ms);
    if (has_lost_record_) Fail(Fault::kUnavailable, "etcd lost this node's record");
    const Settings& settings = cluster_.settings();
    if (settings.id == identity_->cluster && settings.level < FloorOf(self_.ceiling)) {
      Fail(Fault::kUnavailable, "etcd is from before the upgrade");
    }
    const std::string key = MemberKey(self_.name);
    Member record = *cluster_.view().Find(self_.id());
    const Bytes before = PackMeta(record);
    record.fullness = store_.usage().fullness;
    record.headroom = store_.usage().headroom;
    if (PackMeta(record) == before || record.incarnation != self_.incarnation) continue;
    const auto published =
        co_await Try(cluster_.Commit({.expect = {{key, cluster_.view().RevisionOf(key)}},
                                      .put = {{key, PackMeta(record)}},
                                      .get = {key}}));
  }
}

Task<> Membership::KeepLabel() {
  const auto turn = co_await saving_.Lock();
  const BlocksLabel own{server_.self().cluster, self_.id()};
  const std::vector<BlocksLabel> labels = co_await ReadLabels(disk_);
  if (labels.empty()) co_return co_await SetLabel(disk_, own);
  if (labels != std::vector{own}) {
    Fail(Fault::kRefused, "blocks/ now has another node's or cluster's data; this node stops");
  }
}

Task<> Membership::KeepIdentity() {
  while (true) {
    // A disk that is full or failing is tried again.
    if (auto kept = co_await Try(KeepLabel()); kept.Is(Fault::kRefused)) *kept;
    co_await Sleep(5s);
    if (!co_await IdentityIsDamaged(disk_)) continue;
    const auto turn = co_await saving_.Lock();
    const auto saved = co_await Try(SaveIdentity(disk_, *identity_));
    spdlog::warn("the identity file was damaged; {}",
                 saved.ok() ? "rewritten" : saved.error().what());
  }
}

Task<> Membership::WatchAbsentFounders() { return WarnOfAbsentFounders(cluster_, listed_); }

Task<> Membership::AnnounceStop() {
  const auto stop = [incarnation = self_.incarnation](Member& member) {
    if (member.incarnation == incarnation) member.stopping = true;
  };
  co_await UpdateMember(cluster_.meta(), self_.name, stop);
}

NodeIdentity Membership::Describe() const {
  const Identity identity = identity_.value_or(Identity{});
  return {self_, identity.cluster, identity.generation, identity.blank};
}

Task<Empty> Membership::Raise(RaiseGeneration request) {
  if (identity_ && identity_->cluster != request.cluster && co_await HoldsBlocks()) {
    Fail(Fault::kRefused, "node {} holds another cluster's data", self_.name);
  }
  const bool blank = !identity_ || identity_->cluster != request.cluster || identity_->blank;
  co_await Adopt(request.cluster, request.generation, blank);
  co_return {};
}

}  // namespace harbor
