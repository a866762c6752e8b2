#include "testkit/world/fabric.h"

namespace harbor::sim {

void Fabric::Cut(const std::string& one, const std::string& other) {
  CutOneWay(one, other);
  CutOneWay(other, one);
}

void Fabric::Heal() {
  cuts_.clear();
  for (auto& [name, host] : hosts_) {
    host.isolated = false;
  }
}

Host& Fabric::AddHost(std::string name, std::string site) {
  sites_.insert(site);
  const auto [place, added] = hosts_.emplace(name, Host{name, std::move(site), hosts_.size()});
  HARBOR_CHECK(added);
  by_ip_[name] = &place->second;
  return place->second;
}

Host* Fabric::Find(std::string_view address) {
  const auto found = by_ip_.find(address.substr(0, address.find(':')));
  return found == by_ip_.end() ? nullptr : found->second;
}

void Fabric::SwapAddresses(std::string_view one, std::string_view other) {
  Host& first = *Find(one);
  Host& second = *Find(other);
  std::swap(by_ip_.at(first.ip), by_ip_.at(second.ip));
  std::swap(first.ip, second.ip);
}

bool Fabric::IsCut(const Host& from, const Host& to) const {
  if (&from == &to) return false;
  if (from.isolated || to.isolated) return true;
  return std::ranges::any_of(cuts_, [&](const auto& cut) {
    return (cut.first == from.name || cut.first == from.site) &&
           (cut.second == to.name || cut.second == to.site);
  });
}

void Fabric::Carry(const Message& message, Priority priority, Loop::Callback arrive) {
  const Host& from = message.from;
  const Host& to = message.to;
  BytesView body = message.request;
  if (message.reply != nullptr) body = message.reply->ok() ? BytesView(**message.reply) : "";
  scheduler_.Trace(Crc32c(body, to.number));

  const Fate fate = intercept ? intercept(message) : Fate{};
  if (fate.lost) return;
  Instant leaves = scheduler_.now();
  if (&from == &to) return Deliver(from, to, leaves + 5us + fate.delay, std::move(arrive));

  Rng& rng = scheduler_.rng();
  const LinkConditions& link = from.site == to.site ? within_site : between_sites;
  if (rng.Chance(link.loss)) return;
  if (link.bytes_per_second > 0) {
    Instant& busy_until = link_busy_until_[{from.site, to.site}];
    leaves =
        std::max(leaves, busy_until) + Duration(body.size() * 1'000'000 / link.bytes_per_second);
    busy_until = leaves;
  }
  Instant& in_order = last_arrival_[{from.number, to.number, priority}];
  in_order = std::max(in_order, leaves + link.latency + rng.Between(0us, link.jitter));
  Instant when = in_order + fate.delay;
  if (rng.Chance(link.reordering)) when += rng.Between(0us, link.reordering_delay);
  if (rng.Chance(link.duplication)) {
    Deliver(from, to, when + rng.Between(0us, link.reordering_delay), arrive);
  }
  Deliver(from, to, when, std::move(arrive));
}

void Fabric::Deliver(const Host& from, const Host& to, Instant when, Loop::Callback arrive) {
  loop_.At(when, [this, &from, &to, arrive = std::move(arrive)]() mutable {
    if (!to.powered) return;
    if (!IsCut(from, to)) return arrive();
    Rng& rng = scheduler_.rng();
    if (rng.Chance(0.75)) {
      Deliver(from, to, scheduler_.now() + rng.Between(200ms, 2s), std::move(arrive));
    }
  });
}

}  // namespace harbor::sim
