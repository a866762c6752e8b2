#pragma once

// What an import does about one key. No I/O.
//
// Invariant: without consent, a key is written or deleted only if the target lacks it, or holds
// just what this import wrote there.

#include "cli/migrate/notes.h"

namespace harbor::migrate {

struct KeyFacts {
  KeyDigest source;
  KeyDigest target;
  WallMs date_ms = 0;  // The target's.
  std::optional<Note> note;
  bool note_is_of_this_import = false;
  bool may_replace = false;  // The operator's consent.
};

enum class KeyDecision : uint8_t {
  kSame,
  kUnrelated,  // Only the target has it, and no import has met it.
  kWrite,
  kConflict,
};

// Whether the target holds what the source does, or has just expired that.
bool IsSame(const KeyDigest& source, const KeyDigest& target, WallMs date_ms);
// It does not look at the source's side.
bool MayWrite(const KeyFacts& facts);
KeyDecision Decide(const KeyFacts& facts);
std::string DescribeConflict(const KeyFacts& facts);

}  // namespace harbor::migrate
