#pragma once

#include <atomic>

#include "core/cipher/keyring.h"
#include "core/erasure/stripe_keys.h"

namespace harbor::simulate {

// A site's ring files. Its keys and salts follow from its name, so that a seed replays exactly.
class SiteKeys {
 public:
  explicit SiteKeys(std::string site) : site_(std::move(site)) {}

  KeyId Add();
  // As a process on that machine would load them now.
  StripeKeys Load(const std::string& machine = "");
  // Every key that there has been, for the checks of what is stored.
  const StripeKeys& all() const { return all_; }

  DataKeys ring;                              // On every machine but these.
  std::map<std::string, DataKeys> own_rings;  // By the machine's name.

 private:
  const std::string site_;
  DataKeys ever_;
  std::atomic<uint64_t> salts_ = 0;
  const StripeKeys all_{std::make_shared<Keyring>([this] { return ever_; })};
};

}  // namespace harbor::simulate
