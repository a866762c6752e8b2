#include "testkit/simulator/site_keys.h"

#include "core/base/checksum.h"
#include "testkit/simulator/console.h"

namespace harbor::simulate {

KeyId SiteKeys::Add() {
  const uint64_t number = NumberOf(ring.newest()) + 1;
  const std::string text = fmt::format("{:032x}{:032x}", Crc32c(site_), number);
  const CipherKey key = CipherKey::FromText(text, site_, number);
  ring.Add(key);
  ever_.Add(key);
  all_.ring().Reload();
  return key.id();
}

StripeKeys SiteKeys::Load(const std::string& machine) {
  const auto read = [this, machine] {
    const auto own = own_rings.find(machine);
    return own == own_rings.end() ? ring : own->second;
  };
  const auto next_salt = [this] { return fmt::format("{:016x}", ++salts_); };
  StripeKeys keys(std::make_shared<Keyring>(read, next_salt));
  keys.ring().Reload();
  return keys;
}

StripeKeys KeysOfCommand(Site& site) { return site.keys().Load(); }

}  // namespace harbor::simulate
