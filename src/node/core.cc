#include "node/core.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/members/placement/landing_streams.h"
#include "cluster/members/placement/news.h"
#include "cluster/members/placement/placement.h"
#include "cluster/members/records/levels.h"
#include "cluster/members/upkeep/detector.h"
#include "cluster/members/upkeep/view_follower.h"
#include "core/runtime/ready.h"
#include "log/takeover/census_answers.h"
#include "log/takeover/census_tree.h"
#include "log/takeover/newcomers.h"
#include "mirror/link/detours.h"
#include "node/branches/branch_remains.h"
#include "node/branches/branch_shedding.h"
#include "node/fencing/fencing.h"
#include "node/health/damage_marks.h"
#include "node/health/health_watch.h"
#include "node/joining/etcd_witness.h"
#include "node/joining/key_keeper.h"
#include "node/joining/membership.h"
#include "node/joining/recovery_deputy.h"
#include "node/joining/roster.h"
#include "node/load/load_keeper.h"
#include "node/load/load_reading.h"
#include "node/requests/log_requests.h"
#include "node/requests/primary_search.h"
#include "node/requests/rewriting.h"
#include "node/time/clock_keeper.h"
#include "node/time/completeness.h"
#include "node/users/user_keeper.h"
#include "storage/repair/verdict_hook.h"

namespace harbor {
namespace {

constexpr Duration kLeaveTimeout = 10s;
// For other owners to see that this node is leaving, and move their open extents off it.
constexpr Duration kLeaveNotice = 500ms;

class RunningCore final : public Core {
 public:
  RunningCore(Surroundings surroundings, CoreOptions options)
      : surroundings_(std::move(surroundings)),
        options_(std::move(options)),
        network_(surroundings_.network, cluster_),
        cluster_(network_, surroundings_.meta, options_.self.id(), {}, surroundings_.keys),
        uplink_(cluster_, options_.listed_nodes, options_.relays),
        relay_(cluster_, uplink_, server_),
        follower_(cluster_, uplink_),
        roster_(cluster_, surroundings_.disk),
        witness_(cluster_, follower_, relay_, roster_, surroundings_.disk),
        pulse_(surroundings_.cpu_time),
        detector_(cluster_, pulse_, options_.detector) {
    options_.self.incarnation = Incarnation{Random() | 1};
  }

  ~RunningCore() override {
    surroundings_.network.Serve(nullptr);
    scope_.Cancel();
  }

  Task<> Open() {
    store_ = co_await BlockStore::Open(surroundings_.disk, server_, options_.self.incarnation,
                                       options_.blocks);
    membership_.emplace(cluster_, server_, surroundings_.disk, *store_, roster_, relay_, witness_,
                        options_);
    co_await membership_->Load();
    co_await roster_.Load();
    co_await witness_.Load();
    co_await damage_marks_.Load();
    server_.Handle<GetEtcdMemory>([this](GetEtcdMemory) { return Ready(witness_.Recall()); });
    const auto recall = [this] { return witness_.Recall(); };
    ServeCensusAnswers(server_, *store_, recall);
    census_.emplace(cluster_, server_, options_.open_log.census_fanout, recall);
    server_.Handle<GetRoster>([this](GetRoster) { return Ready(roster_.Latest()); });
    server_.Handle<GetRosterDigest>([this](auto) { return Ready(DigestOf(roster_.Latest())); });
    server_.Handle<GetIdentity>([this](GetIdentity) { return Ready(membership_->Describe()); });
    server_.Handle<RaiseGeneration>([this](auto request) { return membership_->Raise(request); });
    // `recover` has the nodes that wait for it read their rings, which may have regained a key.
    ServeKeyReloads(server_, cluster_.stripe_keys());
    // Once it has registered, others may ping it before it has heard back.
    server_.Handle<Ping>([this](Ping ping) {
      return detector_.Answer(std::move(ping), health_ && health_->saturated());
    });
    server_.RefuseSuperseded([this](const Party& caller) { return cluster_.Superseded(caller); });
    surroundings_.network.Serve(&server_);
    co_await membership_->Join();

    clock_keeper_.emplace(cluster_, server_, surroundings_.disk, options_.boot,
                          surroundings_.is_clock_synchronized);
    const auto lag = [this] { return active_lag(); };
    const auto serves = [this](LogId log) { return host_ && host_->Find(log) != nullptr; };
    health_.emplace(cluster_, server_, pulse_, detector_, *store_, surroundings_, lag, serves,
                    options_);
    server_.Handle<News>([this](News news) { return HearNews(cluster_, std::move(news)); });
    server_.Handle<StillWorking>([this](StillWorking notice) {
      detector_.NoteWorking(notice.node);
      return Ready(Empty{});
    });
    server_.Handle<Witness>([this](Witness request) { return detector_.Testify(request); });
    repairer_ = CreateRepairer(cluster_, server_, *store_, lag, options_.repair,
                               std::bind_front(&DamageMarks::NoteVerdict, &damage_marks_));
    host_.emplace(cluster_, surroundings_.engines, *repairer_, *store_, options_);
    host_->share().census = &*census_;
    host_->share().newcomers = &newcomers_;
    server_.Handle<JoinCommit>([this](JoinCommit request) {
      return host_->share().marks.Serve(cluster_, std::move(request));
    });
    server_.Handle<GetViewChanges>([this](auto request) { return follower_.Relay(request); });
    server_.Handle<IsAheadOfEtcd>(
        [this](IsAheadOfEtcd request) { return follower_.Answer(request, LatestBoundVersion()); });
    server_.Handle<GetNodeStatus>([this](GetNodeStatus) { return Ready(Status()); });
    server_.Handle<GetLevels>([this](GetLevels) { return Ready(LevelsOf(cluster_.view())); });
    network_.HandleForwarding(server_);
    ServeLogRequests(server_, cluster_, *host_);
    ServeRewriting(server_, *host_);
    primary_search_.emplace(cluster_, server_, [this] { return Source(); });
    fencing_.emplace(cluster_, server_, logs(), surroundings_.promote);
    users_.emplace(cluster_, server_);
    if (surroundings_.measure_power) {
      server_.Handle<GetLoad>(
          [this](GetLoad) { return Ready(ReadLoad(surroundings_, options_.self, *host_)); });
      load_keeper_.emplace(cluster_, server_);
    }
    scope_.Spawn(RunUntilDismissed());
  }

  LogRouter& logs() override { return *host_; }
  Cluster& cluster() override { return cluster_; }
  RpcServer& server() override { return server_; }
  Duration active_lag() const override { return host_ ? host_->active_lag() : Duration{}; }

  NodeStatus Status() override {
    const BlockStore::Usage usage = store_->usage();
    return {.name = options_.self.name,
            .disk_bytes = usage.disk_bytes,
            .free_bytes = usage.free_bytes,
            .repair = repairer_->counters(),
            .logs = host_->Status(),
            .disk_problem = store_->write_problem(),
            .streams = host_->StreamStatus(),
            .branch_logs = host_->BranchStatus(),
            .fence = fencing_->status(),
            .detours = network_.Status(),
            .relayed = host_->relay().All(),
            .users = users_->status()};
  }

  void SetFileUsers(UserAccounts accounts) override { users_->SetFileUsers(std::move(accounts)); }

  Task<std::optional<PrimaryMap>> FindPrimaryMap() override { return primary_search_->Find(); }

  Task<> Leave() override {
    const auto left = co_await Try(FirstOf(HandOverEverything(), Pause(kLeaveTimeout)));
    if (!left.ok()) spdlog::warn("stopping without a handover: {}", left.error().what());
    co_await host_->Stop();
    detector_.NoteLeft();
  }

  Task<> UntilDismissed() override { co_await dismissed_.Get(); }

 private:
  uint64_t LatestBoundVersion() {
    uint64_t version = 0;
    for (const LogStatus& log : host_->Status()) {
      version = std::max(version, log.settings_version);
    }
    return version;
  }

  Peer Source() {
    for (uint32_t number = 0; number < cluster_.view().log_count(); ++number) {
      if (!host_->Find(LogId{number})) continue;
      const Origin& origin = host_->Get(LogId{number}).open_log.state().origin;
      if (!origin.addresses.empty()) return {origin.name, origin.addresses};
    }
    return {};
  }

  Task<> RunUntilDismissed() {
    Result<> ended = co_await Try(FirstOf(
        membership_->UntilOutgrown(), membership_->UntilSuperseded(), membership_->KeepIdentity(),
        membership_->WatchAbsentFounders(), UntilKeyIsMissing(cluster_), roster_.Run(), Run()));
    surroundings_.network.Serve(nullptr);
    dismissed_.Set(std::move(ended));
  }

  // One round for each generation of etcd's contents.
  Task<> Run() {
    const Duration interval = std::clamp<Duration>(options_.open_log.retention / 4, 1s, 10s);
    while (true) {
      const auto ended = co_await Try(FirstOf(follower_.Run(), detector_.Run(),
                                              membership_->KeepRecord(), health_->Run(), HostLogs(),
                                              witness_.Run(), ReportToOwners(cluster_, *store_),
                                              PublishCompleteness(cluster_, interval)));
      spdlog::warn("joining again: {}",
                   ended.ok() ? "etcd is being rebuilt" : ended.error().what());
      for (auto joined = co_await Try(membership_->Join()); !joined.ok();
           joined = co_await Try(membership_->Join())) {
        if (membership_->is_outgrown()) *joined;
        spdlog::error("cannot join: {}", joined.error().what());
        co_await Sleep(5s);
      }
    }
  }

  // A log that opens with too few nodes has only the runs from before its claim to go by.
  Task<> HostLogs() {
    std::ignore = co_await Try(cluster_.etcd_runs().Refresh());
    co_await FirstOf(host_->Run(), EraseEndedBranches(cluster_, *store_),
                     ShedBranches(cluster_, *store_), damage_marks_.KeepTellingOwners(),
                     cluster_.etcd_runs().Follow());
  }

  Task<> HandOverEverything() {
    co_await membership_->AnnounceStop();
    co_await Sleep(kLeaveNotice);
    // A log that has closed is not held until it is claimed again.
    while (host_->log_count() > 0 || OwnsAnyLog(cluster_.view(), cluster_.self())) {
      // Throws if so many are leaving that nobody could take the logs.
      PlaceNearSelf(cluster_);
      co_await host_->changed().WaitFor(100ms);
    }
  }

  Surroundings surroundings_;
  CoreOptions options_;
  RpcServer server_;
  Detours network_;
  Cluster cluster_;
  Uplink uplink_;
  EtcdRelay relay_;
  ViewFollower follower_;
  RosterKeeper roster_;
  EtcdWitness witness_;
  Pulse pulse_;
  Detector detector_;
  std::unique_ptr<BlockStore> store_;
  std::optional<CensusTree> census_;
  NewcomerDesk newcomers_{cluster_, server_};
  std::optional<Membership> membership_;
  std::optional<ClockKeeper> clock_keeper_;
  std::optional<HealthWatch> health_;
  DamageMarks damage_marks_{cluster_, surroundings_.disk};
  std::unique_ptr<Repairer> repairer_;
  std::optional<LogHost> host_;
  std::optional<PrimarySearch> primary_search_;
  std::optional<Fencing> fencing_;
  std::optional<UserKeeper> users_;
  std::optional<LoadKeeper> load_keeper_;
  RecoveryDeputy deputy_{cluster_, server_, surroundings_.recover};
  Future<> dismissed_;
  Scope scope_;
};

}  // namespace

Task<std::unique_ptr<Core>> Core::Start(Surroundings surroundings, CoreOptions options) {
  auto core = std::make_unique<RunningCore>(std::move(surroundings), std::move(options));
  co_await core->Open();
  co_return core;
}

}  // namespace harbor
