#include "node/joining/key_keeper.h"

#include "core/cipher/keyring.h"
#include "node/messages/keyring_messages.h"

namespace harbor {
namespace {

Task<HeldKeys> Reload(StripeKeys keys) {
  std::vector<KeyId> in_ring = co_await Blocking([keys] { return keys.ring().Reload(); });
  co_return HeldKeys{std::move(in_ring), keys.ring().in_use(), keys.ring().OldestInUse()};
}

bool Holds(const Keyring& ring, KeyId id) {
  try {
    ring.Require(id);
    return true;
  } catch (const Error&) {
    return false;
  }
}

}  // namespace

Task<> RequireKey(StripeKeys keys, KeyId id) {
  if (Holds(keys.ring(), id)) co_return;
  if (const auto held = co_await Try(Reload(keys)); !held.ok()) {
    Fail(Fault::kRefused, "the cluster's data is encrypted with key {}, and {}", KeyName(id),
         held.error().what());
  }
  keys.ring().Require(id);
}

Task<> UntilKeyIsMissing(Cluster& cluster) {
  const StripeKeys& keys = cluster.stripe_keys();
  for (KeyId held{};;) {
    while (keys.ring().in_use() == held) {
      co_await cluster.changed().Wait();
    }
    held = keys.ring().in_use();
    co_await RequireKey(keys, held);
  }
}

void ServeKeyReloads(RpcServer& server, StripeKeys keys) {
  server.Handle<ReloadKeys>([keys](ReloadKeys) { return Reload(keys); });
}

}  // namespace harbor
