#include "cli/migrate/copier.h"

#include "cli/load/clock.h"

namespace harbor::migrate {
namespace {

using Wanted = KeyPager::Wanted;

// Keys are read side by side until they are expected to take this much here.
constexpr size_t kMostHeldBytes = 16 * kMiB;
constexpr int kMostTries = 3;

bool Deletes(const KeyFacts& facts) {
  return facts.source.type == KeyType::kNone && Decide(facts) == KeyDecision::kWrite;
}

// If a key outlived its only note, no later run would delete it.
Notes::Sync SyncBeforeWriting(const KeyFacts& facts) {
  return facts.note ? Notes::Sync::kLater : Notes::Sync::kNow;
}

}  // namespace

void Copier::Copy(std::vector<Bytes> keys, Occasion occasion) {
  std::ranges::sort(keys);
  keys.erase(std::ranges::unique(keys).begin(), keys.end());
  const auto copy = [&](std::vector<KeyPart> parts) {
    for (const KeyPart& part : parts) {
      if (!part.last) CopyLarge(part.key, occasion);
    }
    const size_t collections = std::ranges::count_if(parts, IsCollection, &KeyPart::type);
    meets_strings_ = 4 * collections < parts.size();
    std::erase_if(parts, [](const KeyPart& part) { return !part.last; });
    CopySmall(std::move(parts), occasion);
  };
  for (int i = 0; i < kMostTries && !keys.empty(); ++i) {
    ReadFirstParts(std::move(keys), Wanted::kAll, copy);
    keys = std::exchange(raced_, {});
  }
  for (const Bytes& key : keys) {
    context_.tally.AddFailure(key, "a client of this cluster keeps writing it");
  }
}

std::vector<Bytes> Copier::FindChangedStreams() {
  std::vector<Bytes> streams;
  for (const auto& [key, state] : stream_states_) {
    streams.push_back(key);
  }
  std::vector<Bytes> changed;
  ReadFirstParts(std::move(streams), Wanted::kNoMessages, [&](const std::vector<KeyPart>& parts) {
    for (const KeyPart& part : parts) {
      const auto now =
          part.last ? KeyDigest().Add(part) : ReadDigest(part.key, Wanted::kNoMessages);
      if (now && now->stream_state != stream_states_.at(part.key)) changed.push_back(part.key);
    }
  });
  return changed;
}

void Copier::ReadFirstParts(std::vector<Bytes> keys, Wanted wanted,
                            const std::function<void(std::vector<KeyPart>)>& take) {
  std::vector<KeyPager> pagers;
  pagers.reserve(keys.size());
  std::vector<KeyPager*> open;
  for (Bytes& key : keys) {
    open.push_back(&pagers.emplace_back(context_.source, std::move(key), wanted));
    if (meets_strings_ && wanted == Wanted::kAll) pagers.back().PresumeString();
  }
  std::vector<KeyPart> parts;
  size_t part_bytes = 0;
  while (!open.empty()) {
    std::vector<Question> questions;
    size_t asked = 0;
    size_t bytes = 0;
    const size_t most_bytes = context_.source.room().round_bytes();
    for (size_t held = 0; asked < open.size() && held < kMostHeldBytes; ++asked) {
      const KeyPager& pager = *open[asked];
      if (asked > 0 && bytes + pager.ExpectedBytes() > most_bytes) break;
      bytes += pager.ExpectedBytes();
      held += pager.held_bytes() + pager.ExpectedBytes();
      pager.Ask(questions);
    }
    std::vector<load::Reply> replies = Ask(questions, bytes);
    std::span unheard(replies);
    for (size_t i = 0; i < asked; ++i) {
      open[i]->Hear(unheard);
      if (open[i]->failure().empty() && !open[i]->has_part()) continue;
      KeyPager done = std::move(*std::exchange(open[i], nullptr));
      if (done.has_part()) {
        part_bytes += parts.emplace_back(done.TakePart()).bytes();
      } else {
        context_.tally.AddFailure(done.key(), done.failure());
      }
    }
    std::erase(open, nullptr);
    if (open.empty() || part_bytes >= kMostHeldBytes) {
      take(std::exchange(parts, {}));
      part_bytes = 0;
    }
  }
}

std::optional<KeyPart> Copier::ReadNextPart(KeyPager& pager) {
  while (pager.failure().empty()) {
    if (pager.has_part()) return pager.TakePart();
    std::vector<Question> questions;
    pager.Ask(questions);
    std::vector<load::Reply> replies = Ask(questions, pager.ExpectedBytes());
    std::span unheard(replies);
    pager.Hear(unheard);
  }
  context_.tally.AddFailure(pager.key(), pager.failure());
  return std::nullopt;
}

std::optional<KeyDigest> Copier::ReadDigest(const Bytes& key, Wanted wanted) {
  KeyPager pager(context_.source, key, wanted);
  KeyDigest digest;
  while (const std::optional<KeyPart> part = ReadNextPart(pager)) {
    if (part->first) digest = {};
    digest.Add(*part);
    if (part->last) return digest;
  }
  return std::nullopt;
}

std::vector<load::Reply> Copier::Ask(std::span<const Question> questions, size_t bytes) {
  if (stop_.stop_requested()) Fail(Fault::kRefused, "the import has stopped");
  return client_.Ask(questions, bytes);
}

std::vector<KeyFacts> Copier::FactsOf(const std::vector<Bytes>& keys) {
  const KeyDigests found = context_.target.Digest(keys);
  std::vector<KeyFacts> facts;
  facts.reserve(keys.size());
  for (const std::optional<Note>& note : context_.notes.Get(keys)) {
    facts.push_back({.target = found.digests[facts.size()],
                     .date_ms = found.date_ms,
                     .note = note,
                     .note_is_of_this_import = note && context_.notes.IsOfThisImport(*note),
                     .may_replace = context_.may_replace});
  }
  return facts;
}

bool Copier::Settle(const Bytes& key, const KeyFacts& facts, Occasion occasion,
                    std::vector<Notes::Change>& changes) {
  const KeyDecision decision = Decide(facts);
  if (decision == KeyDecision::kConflict) context_.tally.AddFailure(key, DescribeConflict(facts));
  if (Deletes(facts)) return MayDelete(key);
  if (decision != KeyDecision::kSame) return decision == KeyDecision::kWrite;
  const uint64_t pass = context_.notes.pass();
  const bool is_missing_here = facts.target.type == KeyType::kNone;
  const bool is_missing_there = facts.source.type == KeyType::kNone;
  if (is_missing_here && is_missing_there) {
    if (const std::optional<Note>& old = facts.note) {
      const KeyDigest& last = old->after.type == KeyType::kNone ? old->before : old->after;
      changes.emplace_back(key, Note{pass, old->written_in, last});
    }
    return false;
  }
  // A comparison allows for clocks that differ a little, so it may miss a real change.
  const bool may_have_changed = occasion == Occasion::kChange || is_missing_there;
  if (may_have_changed && !is_missing_here && facts.source != facts.target && MayWrite(facts))
    return true;
  changes.emplace_back(key, Note{pass, MayWrite(facts) ? pass : 0, {}, facts.source});
  return false;
}

void Copier::RequireNotEvicted(const std::vector<Bytes>& keys) {
  if (context_.source.is_harbor()) return;
  std::set<std::string> servers;
  std::vector<Question> questions;
  for (const Bytes& key : keys) {
    const uint32_t slot = SlotOf(key);
    if (servers.insert(context_.source.router().Owner(slot)).second)
      questions.push_back({slot, {"INFO", "server", "stats"}});
  }
  for (const load::Reply& reply : Ask(questions, 0)) {
    if (reply.IsError())
      Fail(Fault::kRefused, "the source answered INFO with {}", reply.Describe());
    context_.evictions.RequireNoMore(ServerInfo(reply.text));
  }
}

bool Copier::MayDelete(const Bytes& key) {
  if (!context_.evictions.ForbidDeletes()) return true;
  context_.tally.AddFailure(
      key, "the source may have evicted it, so its copy is kept; --allow-evictions deletes it");
  return false;
}

void Copier::Count(const Bytes& key, const KeyFacts& facts) {
  if (facts.source.type != KeyType::kNone) ++context_.tally.read;
  if (Decide(facts) == KeyDecision::kWrite) ++context_.tally.differing;
  if (facts.source.type == KeyType::kStream) {
    stream_states_[key] = facts.source.stream_state;
  } else {
    stream_states_.erase(key);
  }
}

void Copier::CopySmall(std::vector<KeyPart> parts, Occasion occasion) {
  std::vector<Bytes> keys(parts.size());
  std::ranges::transform(parts, keys.begin(), &KeyPart::key);
  std::vector<KeyFacts> facts = FactsOf(keys);
  std::vector<Bytes> gone;
  for (size_t i = 0; i < parts.size(); ++i) {
    facts[i].source.Add(parts[i]);
    if (Deletes(facts[i])) gone.push_back(keys[i]);
  }
  if (!gone.empty()) RequireNotEvicted(gone);

  const uint64_t pass = context_.notes.pass();
  Notes::Sync sync = Notes::Sync::kLater;
  std::vector<Notes::Change> changes;
  std::vector<KeyWrite> writes;
  std::vector<size_t> places;
  for (size_t i = 0; i < parts.size(); ++i) {
    Count(keys[i], facts[i]);
    if (!Settle(keys[i], facts[i], occasion, changes)) continue;
    changes.emplace_back(keys[i], Note{pass, pass, facts[i].target, facts[i].source});
    writes.push_back({std::move(parts[i]), facts[i].target});
    places.push_back(i);
    sync = std::max(sync, SyncBeforeWriting(facts[i]));
  }
  context_.notes.Put(changes, sync);
  if (writes.empty()) return;

  const std::vector<KeyOutcome> outcomes = context_.target.Write(std::move(writes));
  std::vector<Bytes> written;
  std::vector<KeyDigest> digests;
  for (size_t n = 0; n < places.size(); ++n) {
    const size_t i = places[n];
    if (!WasWritten(keys[i], outcomes[n]) || occasion == Occasion::kCopy) continue;
    written.push_back(std::move(keys[i]));
    digests.push_back(facts[i].source);
  }
  ReadBack(written, digests);
}

void Copier::CopyLarge(const Bytes& key, Occasion occasion) {
  const Instant start = load::Now();
  KeyFacts facts = FactsOf({key})[0];
  const bool surely_differs = occasion == Occasion::kChange || facts.target.type == KeyType::kNone;
  if (!surely_differs || !MayWrite(facts)) {
    const std::optional<KeyDigest> digest = ReadDigest(key, Wanted::kAll);
    if (!digest) return;
    facts.source = *digest;
    if (std::vector<Notes::Change> changes; !Settle(key, facts, occasion, changes)) {
      context_.notes.Put(changes);
      return Count(key, facts);
    }
  }
  const std::optional<KeyDigest> written = WriteInParts(key, facts);
  if (!written) return;
  facts.source = *written;
  Count(key, facts);
  if (occasion != Occasion::kCopy) ReadBack({key}, {&facts.source, 1});
  if (occasion == Occasion::kChange) {
    context_.tally.AddLargeCopy({key, written->elements, load::Now() - start});
  }
}

std::optional<KeyDigest> Copier::WriteInParts(const Bytes& key, KeyFacts facts) {
  const uint64_t pass = context_.notes.pass();
  KeyPager pager(context_.source, key);
  std::optional<KeyDigest> written;
  while (std::optional<KeyPart> part = ReadNextPart(pager)) {
    if (part->first && written) facts = FactsOf({key})[0];
    const KeyDigest before = part->first || !written ? facts.target : *written;
    written = facts.source = KeyDigest(part->first ? KeyDigest() : before).Add(*part);
    if (!MayWrite(facts)) {
      context_.tally.AddFailure(key, DescribeConflict(facts));
      break;
    }
    if (Deletes(facts)) {
      RequireNotEvicted({key});
      if (!MayDelete(key)) break;
    }
    const Notes::Change change(key, Note{pass, pass, before, *written, /*in_parts=*/true});
    context_.notes.Put({&change, 1}, part->first ? SyncBeforeWriting(facts) : Notes::Sync::kLater);
    const bool is_last = part->last;
    std::vector<KeyWrite> writes;
    writes.push_back({std::move(*part), before});
    if (!WasWritten(key, context_.target.Write(std::move(writes))[0])) break;
    if (is_last) return written;
  }
  return std::nullopt;
}

bool Copier::WasWritten(const Bytes& key, const KeyOutcome& outcome) {
  using enum KeyOutcome::Kind;
  if (outcome.kind == kChanged) raced_.push_back(key);
  if (outcome.kind == kInvalid) context_.tally.AddFailure(key, outcome.reason);
  return outcome.kind == kWritten;
}

void Copier::ReadBack(const std::vector<Bytes>& keys, std::span<const KeyDigest> written) {
  if (keys.empty()) return;
  const KeyDigests found = context_.target.Digest(keys);
  const uint64_t pass = context_.notes.pass();
  std::vector<Notes::Change> changes;
  for (size_t i = 0; i < keys.size(); ++i) {
    if (!IsSame(written[i], found.digests[i], found.date_ms)) {
      context_.tally.AddFailure(keys[i], "it does not read back as it was written");
    } else if (written[i].type != KeyType::kNone) {
      changes.emplace_back(keys[i], Note{pass, pass, {}, written[i]});
    }
  }
  context_.notes.Put(changes);
}

}  // namespace harbor::migrate
