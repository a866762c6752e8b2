// Faults that aim at the way from a log's owner to the streams of its grant.

#include <spdlog/spdlog.h>

#include <ranges>

#include "cluster/members/placement/landing_streams.h"
#include "core/erasure/overlap.h"
#include "storage/blocks/messages.h"
#include "testkit/simulator/faults.h"

namespace harbor::simulate {

std::vector<Node*> Faults::LandersOf(Site& site, const Node& node) {
  const View view = site.view();
  std::vector<Node*> landers;
  for (const LogId log : deployment_.logs()) {
    if (view.OwnerOf(log).node != node.id()) continue;
    for (const LogId stream : deployment_.monitor().grants(site).GrantOf(log).streams) {
      const auto lander = std::ranges::find(site.nodes(), view.OwnerOf(stream).node, &Node::id);
      if (lander != site.nodes().end() && !lander->gone) landers.push_back(&*lander);
    }
    break;
  }
  return landers;
}

Node& Faults::SomeOwner(Site& site, Node& otherwise) {
  Node* owner = site.Owner(rng_.Pick(deployment_.logs()));
  return owner != nullptr && !owner->gone ? *owner : otherwise;
}

void Faults::KillOwnerWithStream(Site& site, Node& node) {
  Node& owner = SomeOwner(site, node);
  std::vector<Node*> dying = LandersOf(site, owner);
  if (dying.size() > 1 && rng_.Chance(0.7)) dying.resize(1);
  dying.push_back(&owner);
  for (Node* one : dying) {
    spdlog::info("{} dies", one->name());
    LosePower(site, *one);
    if (rng_.Chance(0.2)) Wipe(site, *one);
  }
}

// It hears nothing of its heir, and goes on sending batches.
void Faults::StrandOwnerWithStream(Site& site, Node& node) {
  Node& owner = SomeOwner(site, node);
  const std::vector<Node*> landers = LandersOf(site, owner);
  if (landers.empty()) return;
  const Node* lander = rng_.Pick(landers);
  spdlog::info("{} reaches only the stream on {}", owner.name(), lander->name());
  stranded_[owner.name()] = lander->name();
  site.etcd().cut_off.insert(owner.name());
  UndoLater([this, &site, &owner] {
    stranded_.erase(owner.name());
    site.etcd().cut_off.erase(owner.name());
  });
}

// Batches are then hedged, land twice or beyond a gap, and arrive after their grant has ended.
void Faults::DisturbLanding(Site& site, Node& /*node*/) {
  disturbed_landing_[site.name()] = rng_.OneOf({0.05, 0.3, 0.7});
  UndoLater([this, &site] { disturbed_landing_.erase(site.name()); });
}

// The streams' blocks are late and out of order, so that several stripes are under way.
void Faults::TearOverlappingStripes(Site& site, Node& /*node*/) {
  late_stripes_[site.name()] = rng_.OneOf<Duration>({20ms, 100ms, 400ms});
  UndoLater([this, &site] { late_stripes_.erase(site.name()); });
}

// Sooner or later, a lander is struck in the middle of a stripe that overlaps others.
void Faults::InterceptStripes(const sim::Fabric::Message& message, sim::Fabric::Fate& fate) {
  const auto late = late_stripes_.find(message.to.site);
  if (late == late_stripes_.end() || message.method != AppendBlocks::kMethod) return;
  const auto append = Unpack<AppendBlocks>(message.request);
  if (!IsLandingStream(append.copy.log) || append.copy.kind != StreamKind::kLog) return;
  if (message.reply != nullptr || rng_.Chance(0.3)) fate.delay += rng_.Between(0s, late->second);
  const std::optional<Block> block = ParseAnyBlock(append.bytes, {append.copy, append.offset});
  if (message.reply == nullptr && block && OverlapOf(*block) > 0 && rng_.Chance(0.05)) {
    late_stripes_.erase(late);
    Spring(message.from, fate);
  }
}

// The heir's term has the sink store, record and append in turn. It is struck in one of those.
void Faults::AmbushChangeOfTerm(Site& /*site*/, Node& /*node*/) {
  for (Site& site : deployment_.sites()) {
    Node* owner = site.Owner(rng_.Pick(deployment_.logs()));
    if (owner == nullptr || owner->gone || !site.view().settings.TakesWrites()) continue;
    awaits_revocation_ = true;
    Crash(site, *owner);
  }
}

void Faults::InterceptLanding(const sim::Fabric::Message& message, sim::Fabric::Fate& fate) {
  if (awaits_revocation_ && message.method == Collect::kMethod && message.reply == nullptr) {
    if (const auto request = Unpack<Collect>(message.request);
        request.close && request.linearizable && request.term != TermId{}) {
      awaits_revocation_ = false;
      const Code code = deployment_.site(message.from.site).plan().code;
      const size_t blocks = rng_.Below(4 * (code.k + code.m));
      ambush_ = {std::string(AppendBlocks::kMethod), blocks, message.from.name};
    }
  }
  const bool lands = message.method.starts_with("landing.");
  const auto is_stranded = [&](const sim::Host& one, const sim::Host& other) {
    const auto stranded = stranded_.find(one.name);
    return stranded != stranded_.end() && one.name != other.name &&
           !(lands && stranded->second == other.name);
  };
  fate.lost |= is_stranded(message.from, message.to) || is_stranded(message.to, message.from);
  // The heir's next grant would close the stranded owner's, even if its takeover had not.
  if (message.method == Collect::kMethod && !stranded_.contains(message.from.name) &&
      std::ranges::count(stranded_ | std::views::values, message.to.name) > 0) {
    fate.lost |= !Unpack<Collect>(message.request).linearizable;
  }

  const auto disturbed = disturbed_landing_.find(message.to.site);
  if (!lands || disturbed == disturbed_landing_.end() || !rng_.Chance(disturbed->second)) return;
  fate.lost |= rng_.Chance(0.3);
  fate.delay += DrawOutage();
}

}  // namespace harbor::simulate
