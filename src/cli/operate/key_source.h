#pragma once

#include "cli/operate/site.h"
#include "node/requests/key_reads.h"

namespace harbor {

// As many of the first keys as one call should name.
std::span<const Bytes> KeysForOneCall(std::span<const Bytes> keys);

// Reads whole keys from a log that stands still, as a frozen branch's does. It outlasts the log's
// moves.
class KeySource {
 public:
  // All keys that the filter keeps.
  KeySource(Site& site, LogId log, Filter filter);
  // These, in this order. One that does not exist has one part, of the type kNone.
  KeySource(Site& site, LogId log, std::vector<Bytes> keys)
      : site_(site), log_(log), keys_(std::move(keys)) {}

  // About a MiB of parts, in order, and no two of one key. Empty at the end.
  Task<std::vector<HeldPart>> Next();
  // Only the next part of the key of the last one, which must have more.
  Task<std::vector<HeldPart>> NextPart() { return Read({keys_.at(next_)}); }
  // Leaves out what is left of the key of the last part.
  void SkipRestOfKey();

 private:
  Task<std::vector<HeldPart>> Read(std::vector<Bytes> keys);

  Site& site_;
  const LogId log_;
  std::vector<ListKeyNames> listings_;  // Of the keys after `keys_`.
  std::vector<Bytes> keys_;
  size_t next_ = 0;
  std::optional<PartCursor> cursor_;  // Within the next key.
};

}  // namespace harbor
