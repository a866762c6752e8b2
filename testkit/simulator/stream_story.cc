#include "testkit/simulator/stream_story.h"

#include <spdlog/spdlog.h>

#include "cluster/members/placement/landing_streams.h"
#include "mirror/wire/messages.h"
#include "testkit/simulator/lost_extents.h"
#include "testkit/simulator/storage_audit.h"

namespace harbor::simulate {
namespace {

constexpr LogId kLog = Scenario::kLog;

}  // namespace

Plan StreamStory::DrawPlan(sim::Rng& rng) {
  Plan plan = MakePlan(rng.OneOf({Topology::kAlone, Topology::kPair}), {1, 2});
  if (plan.sites.size() == 2 && rng.Chance(0.7)) plan.sites.back().ships_to.clear();
  SitePlan& primary = plan.sites.front();
  primary.code = rng.OneOf<Code>({{1, 2}, {1, 2}, {2, 1}, {2, 2}, {3, 2}});
  // In a large site, a log and its streams may have no holder in common.
  const bool is_large = plan.sites.size() == 2 && rng.Chance(0.7);
  primary.nodes = primary.code.width() + (is_large ? rng.Between(15, 25) : rng.Between(2, 6));
  plan.logs = rng.OneOf({1, 1, 2});
  LogOptions& open_log = plan.options.open_log;
  open_log.landing_bytes = LogOptions{}.landing_bytes;  // Whatever the environment says.
  open_log.store_interval = rng.OneOf<Duration>({3s, 15s, 15s});
  open_log.heartbeat_interval = rng.OneOf<Duration>({1s, 24h, 24h, 24h});
  open_log.extent_bytes = rng.OneOf<size_t>({16 * kKiB, kMiB});
  // Commits then outlast the tick, so logs send batches ahead.
  if (open_log.extent_bytes == kMiB) open_log.commit_interval = 20us;
  plan.expiring_share = rng.OneOf({0.0, 0.0, 0.2});
  return plan;
}

StreamStory::StreamStory(Scenario& scenario)
    : scenario_(scenario), rng_(scenario.rng()), site_(scenario.primary()) {}

StreamStory::~StreamStory() { scenario_.intercept = nullptr; }

void StreamStory::Tell() {
  AwaitMirrored(scenario_, site_);
  for (size_t episodes = rng_.Between(1, 2); episodes > 0; --episodes) {
    DeposeOwnerUnawares();
  }
  AwaitGrant();
  // Only a peer can show what every holder has forgotten without trace.
  scenario_.sites().size() == 2 ? SendStreamsDisksBack() : LoseStreamsExtent();
  site_.etcd().down = false;
  site_.BootStopped();
  AcceptLossesOfStreams();
}

void StreamStory::AwaitGrant() {
  scenario_.Await("a grant of two streams", [&] {
    WriteToAllLogs();
    scenario_.RunFor(500ms);
    streams_ = scenario_.monitor().grants(site_).GrantOf(kLog).streams;
    return streams_.size() == 2;
  });
  // The first batch to land is stored at once.
  WriteToAllLogs();
  scenario_.RunFor(rng_.Between(0s, 1s));
}

void StreamStory::WriteToAllLogs() {
  for (const LogId log : scenario_.logs()) {
    AwaitAnswer(scenario_, site_, log, Clients::Request::kReadThenWrite);
  }
}

void StreamStory::Burden(Node& node) {
  for (size_t writes = rng_.Between(1, 10); writes > 0; --writes) {
    scenario_.Begin(site_, node, Clients::Request::kBlindWrite);
  }
}

void StreamStory::DeposeOwnerUnawares() {
  AwaitGrant();
  WriteToAllLogs();
  scenario_.RunFor(rng_.Between(1s, 2s));
  Node& old = scenario_.Owner(site_);
  spdlog::info("EPISODE: {} is deposed, and still reaches a stream", old.name());
  deposed_ = &old;
  reaches_holders_ = rng_.Chance(0.7);
  out_of_reach_.clear();
  if (rng_.Chance(0.3)) out_of_reach_.insert(rng_.Pick(streams_));
  heirs_grant_is_lost_ = rng_.Chance(0.5);
  heir_collects_ = false;
  collect_delay_ = rng_.Between(0ms, 30ms);
  commit_delay_ = rng_.Between(0ms, 40ms);
  scenario_.intercept = std::bind_front(&StreamStory::Intercept, this);
  site_.etcd().cut_off = {old.name()};

  if (heirs_grant_is_lost_ && rng_.Chance(0.8)) {
    old.machine.Pause();
  } else if (scenario_.RunUntil([this] { return heir_collects_; }, 10s)) {
    Burden(old);
  }
  scenario_.RunUntil([&] { return site_.Owner(kLog) && site_.Owner(kLog) != &old; }, 10s);
  for (size_t steps = rng_.Between(1, 3); steps > 0; --steps) {
    TakeStep(old);
    scenario_.RunFor(rng_.Between(0s, 2s));
  }
  old.machine.Resume();
  if (rng_.Chance(0.8)) {
    // As one that was held up on its way. It makes an owner look at its grant.
    const Remind remind{kLog, rng_.Pick(streams_)};
    std::ignore =
        scenario_.Attempt(site_.admin().network().Call(AnyoneAt(old.machine.address()), remind));
  }
  scenario_.RunFor(rng_.Between(0s, 3s));
  Burden(old);
  scenario_.RunFor(1s);

  spdlog::info("HEAL");
  site_.etcd().cut_off.clear();
  scenario_.Finish();
}

void StreamStory::TakeStep(Node& old) {
  if (rng_.Chance(0.7)) std::ignore = scenario_.TryOnce(site_, Clients::Request::kBlindWrite);
  scenario_.RunFor(rng_.Between(0s, 1s));
  std::set<Node*> dying;
  // The old owner calls no process that is new to it. So a stream may also leave and come back.
  const bool come_back = rng_.Chance(heirs_grant_is_lost_ ? 0.8 : 0.2);
  for (const LogId stream : streams_) {
    if (!rng_.Chance(0.9)) continue;
    const Owner lander = site_.view().OwnerOf(stream);
    if (!come_back) {
      dying.insert(&site_.node(lander.node));
      continue;
    }
    spdlog::info("stream {} is given to its node again", Raw(stream));
    const Owner again{lander.node, Epoch{Raw(lander.epoch) + 1}};
    site_.etcd().Apply({.put = {{OwnerKey(stream), PackMeta(again)}}});
  }
  if (!heirs_grant_is_lost_ || rng_.Chance(0.2)) dying.insert(site_.Owner(kLog));
  for (Node& node : site_.nodes()) {
    if (&node == &old || !dying.contains(&node)) continue;
    spdlog::info("{} restarts", node.name());
    node.machine.LosePower();
    site_.Boot(node);
  }
}

Scenario::Fate StreamStory::Intercept(const Scenario::Message& message) {
  const bool is_request = message.reply == nullptr;
  std::optional<Collect> collect;
  if (message.method == Collect::kMethod) collect = Unpack<Collect>(message.request);
  if ((message.from.name == deposed_->name()) != (message.to.name == deposed_->name())) {
    if (collect) return {.lost = out_of_reach_.contains(collect->stream)};
    if (message.method == AppendPieces::kMethod) {
      return {.lost = out_of_reach_.contains(Unpack<AppendPieces>(message.request).stream)};
    }
    return {.lost = !message.method.starts_with("landing.") &&
                    !(reaches_holders_ && message.method.starts_with("blocks."))};
  }
  if (collect && collect->log == kLog && is_request) {
    heir_collects_ |= collect->linearizable;
    // A new lander would learn of the heir from its next grant.
    return {.lost = heirs_grant_is_lost_ && !collect->linearizable, .delay = collect_delay_};
  }
  const bool commits =
      AppendsEntries(message) && IsLandingStream(Unpack<AppendBlocks>(message.request).copy.log);
  return {.delay = commits ? commit_delay_ : 0ms};
}

Extent StreamStory::OpenExtentOfStream() {
  const std::vector<LogId> choices = StreamsOfNode(site_.view(), scenario_.Owner(site_).id());
  const LogId stream = rng_.Chance(0.8) ? choices.at(0) : rng_.Pick(streams_);
  std::optional<Extent> open;
  scenario_.Await("an open extent of a stream", [&] {
    Result<DirectorySnapshot> directory = scenario_.Attempt(ReadDirectory(site_, stream));
    if (directory.ok()) open = directory->state.open;
    return open.has_value();
  });
  return *open;
}

void StreamStory::LoseStreamsExtent() {
  spdlog::info("EPISODE: every copy of a stream's extent is lost");
  // These leave no mark of the last writes.
  if (rng_.Chance(0.7)) scenario_.Checkpoint(site_);
  scenario_.RunFor(rng_.Between(0s, 2s));
  const CopyId extent = OpenExtentOfStream().id;
  site_.etcd().down = rng_.Chance(0.7);
  WriteToAllLogs();
  Lose(site_, extent);
}

void StreamStory::SendStreamsDisksBack() {
  spdlog::info("EPISODE: the disks of a stream go back");
  std::vector<std::pair<Node*, sim::Drive::Image>> images;
  for (const Holder& holder : OpenExtentOfStream().holders) {
    Node& node = site_.node(holder.node);
    images.emplace_back(&node, node.machine.drive().SyncedImage());
  }
  Node& owner = scenario_.Owner(site_);
  site_.etcd().down = rng_.Chance(0.7);
  AwaitMirrored(scenario_, site_);
  owner.machine.LosePower();
  for (const auto& [node, image] : images) {
    node->machine.LosePower();
    node->machine.drive().Restore(image);
  }
  // A probe would find the loss a moment after the log had opened.
  scenario_.intercept = [lost = rng_.Chance(0.5)](const Scenario::Message& message) {
    return Scenario::Fate{.lost = lost && message.method == Probe::kMethod};
  };
}

// That consents to no log's loss.
void StreamStory::AcceptLossesOfStreams() {
  for (int round = 0; round < 4; ++round) {
    scenario_.clients().Start(20ms);
    scenario_.RunFor(3s);
    for (const LogId stream : ExistingStreams(site_.view())) {
      if (!FindLost(site_, stream)) continue;
      spdlog::info("COMMAND accept-loss of stream {}", Raw(stream));
      std::ignore = Accept(scenario_, site_, stream, AcceptedLoss::kTail);
    }
  }
}

}  // namespace harbor::simulate
