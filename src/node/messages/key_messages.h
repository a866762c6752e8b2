#pragma once

// How the harbor command writes and compares whole keys. It needs no client's password for that.

#include "log/collections/whole_key.h"

namespace harbor {

struct KeyWrite {
  KeyPart part;
  // For a first part: write only if the key matches this. The check and the write are one step.
  std::optional<KeyDigest> expected;
  HARBOR_FIELDS(part, expected);
};

struct KeyOutcome {
  enum class Kind : uint8_t {
    kWritten,  // Or the key already held just that.
    kChanged,  // The key was not as expected, or as the earlier parts left it. Nothing was done.
    kInvalid,  // The part is malformed or over a limit. Nothing was done.
  };

  Kind kind{};
  std::string reason;  // Unless it was written.
  HARBOR_FIELDS(kind, reason);
};

// Stores parts in order, each as one entry. It is safe to repeat if no key has two parts in it.
struct WriteKeyParts {
  static constexpr std::string_view kMethod = "keys.write";
  using Reply = std::vector<KeyOutcome>;

  LogId log{};
  std::vector<KeyWrite> writes;
  HARBOR_FIELDS(log, writes);
};

struct KeyDigests {
  std::vector<KeyDigest> digests;
  WallMs date_ms = 0;  // The site's, when the last was read.
  HARBOR_FIELDS(digests, date_ms);
};

// Each key is read at one moment, whatever its size.
struct ReadKeyDigests {
  static constexpr std::string_view kMethod = "keys.digest";
  using Reply = KeyDigests;

  LogId log{};
  std::vector<Bytes> keys;
  HARBOR_FIELDS(log, keys);
};

}  // namespace harbor
