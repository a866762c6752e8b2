#include "testkit/simulator/key_rotations.h"

#include <spdlog/spdlog.h>

#include "cli/operate/data_key.h"
#include "testkit/simulator/console.h"
#include "testkit/simulator/site_keys.h"

namespace harbor::simulate {
namespace {

constexpr int kRotations = 3;

Task<> Rotate(Site& site, sim::Rng& rng) {
  for (int i = 0; i < kRotations; ++i) {
    co_await Sleep(rng.Between(2s, 20s));
    const KeyId key = site.keys().Add();
    Console console(site);
    const auto used = co_await Try(UseDataKey(console, key));
    spdlog::info("{} rotates to key {}: {}", site.name(), KeyName(key),
                 used.ok() ? "done" : used.error().what());
  }
}

}  // namespace

KeyRotations::KeyRotations(Deployment& deployment) {
  for (Site& site : deployment.sites()) {
    scope_.Spawn(Rotate(site, deployment.rng()));
  }
}

}  // namespace harbor::simulate
