#pragma once

#include <stop_token>
#include <unordered_map>

#include "cli/migrate/evictions.h"
#include "cli/migrate/key_decision.h"
#include "cli/migrate/key_pager.h"
#include "cli/migrate/tally.h"
#include "cli/migrate/target.h"

namespace harbor::migrate {

// Why keys are looked at.
enum class Occasion : uint8_t {
  kCopy,  // Their comparison is yet to come, so what is written is not read back.
  kComparison,
  kChange,  // The source has reported them.
};

struct CopyContext {
  Source& source;
  Target& target;
  Notes& notes;
  Evictions& evictions;
  Tally& tally;
  bool may_replace = false;
};

// Makes keys of the target the same as the source's, or adds a failure for each that it cannot. It
// is for one thread, and no other may work on its keys.
class Copier {
 public:
  Copier(CopyContext context, std::stop_token stop)
      : context_(context), stop_(std::move(stop)), client_(context.source) {}

  void Copy(std::vector<Bytes> keys, Occasion occasion);
  // Redis reports no change to a stream's groups. This looks at those of every stream that it has
  // met.
  std::vector<Bytes> FindChangedStreams();

 private:
  // Shows the first part of each key, some at a time.
  void ReadFirstParts(std::vector<Bytes> keys, KeyPager::Wanted wanted,
                      const std::function<void(std::vector<KeyPart>)>& take);
  // These yield nothing if they have added a failure.
  std::optional<KeyPart> ReadNextPart(KeyPager& pager);
  std::optional<KeyDigest> ReadDigest(const Bytes& key, KeyPager::Wanted wanted);
  std::vector<load::Reply> Ask(std::span<const Question> questions, size_t bytes);

  // All but the source's side.
  std::vector<KeyFacts> FactsOf(const std::vector<Bytes>& keys);
  // Yields whether the key is to be written. If not, it has been dealt with, once `changes` are
  // stored.
  bool Settle(const Bytes& key, const KeyFacts& facts, Occasion occasion,
              std::vector<Notes::Change>& changes);
  // Call it after these keys were found missing, and before their copies are deleted.
  void RequireNotEvicted(const std::vector<Bytes>& keys);
  // Adds a failure if not.
  bool MayDelete(const Bytes& key);
  void Count(const Bytes& key, const KeyFacts& facts);
  void CopySmall(std::vector<KeyPart> parts, Occasion occasion);
  void CopyLarge(const Bytes& key, Occasion occasion);
  // Yields the digest of what it wrote, if it wrote all.
  std::optional<KeyDigest> WriteInParts(const Bytes& key, KeyFacts facts);
  bool WasWritten(const Bytes& key, const KeyOutcome& outcome);
  void ReadBack(const std::vector<Bytes>& keys, std::span<const KeyDigest> written);

  const CopyContext context_;
  const std::stop_token stop_;
  SourceClient client_;
  std::vector<Bytes>
      raced_;  // The target's key changed just before its write. It may have expired.
  bool meets_strings_ = false;  // Whether most of the last keys were.
  std::unordered_map<Bytes, uint64_t> stream_states_;
};

}  // namespace harbor::migrate
