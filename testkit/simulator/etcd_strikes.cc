#include "testkit/simulator/faults.h"

namespace harbor::simulate {

void Faults::RestartEtcd(Site& site, Node& /*node*/) {
  for (size_t member = 0; member < sim::Etcd::kMembers; ++member) {
    if (rng_.Chance(0.7)) site.etcd().Restart(member);
  }
}

// One member keeps a sound copy of each record, since otherwise only `recover` helps.
void Faults::RotEtcd(Site& site, Node& /*node*/) {
  sim::Etcd& etcd = site.etcd();
  for (const auto& [key, record] : etcd.records()) {
    if (etcd.IsDamaged(key) || rng_.Chance(0.5)) continue;
    for (size_t flips = rng_.Between(1, sim::Etcd::kMembers - 1); flips > 0; --flips) {
      const size_t member = rng_.Below(sim::Etcd::kMembers);
      etcd.FlipBit(member, key, rng_.Next());
    }
  }
}

void Faults::AnswerFromThePast(Site& site, Node& /*node*/) {
  sim::Etcd& etcd = site.etcd();
  etcd.stale_reply_chance = rng_.OneOf({0.1, 0.5, 1.0});
  UndoLater([&etcd] { etcd.stale_reply_chance = 0; });
}

}  // namespace harbor::simulate
