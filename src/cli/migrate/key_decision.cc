#include "cli/migrate/key_decision.h"

#include "log/state/gaps.h"

namespace harbor::migrate {
namespace {

bool HasExpired(const KeyDigest& key, WallMs date_ms) {
  return key.expires_ms != 0 && key.expires_ms <= date_ms;
}

// Deadlines are left out, since they move with the site's date.
bool Holds(KeyDigest found, const KeyDigest& noted, bool in_parts) {
  found.expires_ms = noted.expires_ms;
  if (in_parts) found.stream_state = noted.stream_state;
  return found == noted;
}

}  // namespace

bool IsSame(const KeyDigest& source, const KeyDigest& target, WallMs date_ms) {
  return source.Matches(target) || (target.type == KeyType::kNone && HasExpired(source, date_ms));
}

bool MayWrite(const KeyFacts& facts) {
  if (facts.may_replace) return true;
  const bool is_missing = facts.target.type == KeyType::kNone;
  if (!facts.note) return is_missing;
  const Note& note = *facts.note;
  // A key that the cluster's own clients have deleted must not come back.
  if (!facts.note_is_of_this_import)
    return is_missing &&
           (note.after.type == KeyType::kNone || HasExpired(note.after, facts.date_ms));
  return is_missing || Holds(facts.target, note.before, note.in_parts) ||
         Holds(facts.target, note.after, note.in_parts);
}

KeyDecision Decide(const KeyFacts& facts) {
  if (IsSame(facts.source, facts.target, facts.date_ms)) return KeyDecision::kSame;
  if (facts.source.type == KeyType::kNone) {
    if (!facts.note) return KeyDecision::kUnrelated;
    // It may have expired there a moment sooner.
    if (HasExpired(facts.target, facts.date_ms + kDateSlackMs)) return KeyDecision::kSame;
  }
  return MayWrite(facts) ? KeyDecision::kWrite : KeyDecision::kConflict;
}

std::string DescribeConflict(const KeyFacts& facts) {
  if (facts.target.type == KeyType::kNone) {
    return "it has been deleted from this cluster since an import met it; --replace brings it back";
  }
  return fmt::format("{}, and the source {}",
                     facts.note_is_of_this_import ? "a client of this cluster has changed it"
                                                  : "this cluster had it before this import",
                     facts.source.type == KeyType::kNone
                         ? "no longer has it; --replace deletes it"
                         : "has another value or deadline; --replace overwrites it");
}

}  // namespace harbor::migrate
