#pragma once

// How the harbor command reads whole keys from a log, which may be a frozen branch's.

#include "log/collections/key_parts.h"
#include "log/owner/open_log.h"

namespace harbor {

// A part's own expiry is a date. The deadline means the same in every copy of the log, whatever
// their clocks show. Every part has it, so that no part of a key outlives it.
struct HeldPart {
  KeyPart part;
  Deadline deadline;
  HARBOR_FIELDS(part, deadline.at_ms, deadline.gaps);
};

struct PartPage {
  std::vector<HeldPart> parts;  // One for each of the first keys. Only the last may have more.
  PartCursor next;
  HARBOR_FIELDS(parts, next);
};

// About a MiB of these keys, from `cursor` in the first of them.
struct ReadKeyParts {
  static constexpr std::string_view kMethod = "keys.read";
  using Reply = PartPage;

  LogId log{};
  std::vector<Bytes> keys;
  PartCursor cursor;
  HARBOR_FIELDS(log, keys, cursor);
};

struct KeyNames {
  std::vector<Bytes> keys;
  std::optional<Bytes> next;
  HARBOR_FIELDS(keys, next);
};

// A page of Transaction::ScanKeys, which ends with the keys that start with `prefix`.
struct ListKeyNames {
  static constexpr std::string_view kMethod = "keys.list";
  using Reply = KeyNames;

  LogId log{};
  KeyType type = KeyType::kString;
  Bytes prefix;
  Bytes from;
  HARBOR_FIELDS(log, type, prefix, from);
};

struct KeyState {
  KeyDigest digest;  // Without the expiry.
  Deadline deadline;
  bool operator==(const KeyState&) const = default;
  HARBOR_FIELDS(digest, deadline.at_ms, deadline.gaps);
};

struct KeyStates {
  std::vector<KeyState> states;  // Of the first keys, and at least one.
  // The log's time, by which deadlines pass.
  WallMs now_ms = 0;
  Gaps gaps;
  HARBOR_FIELDS(states, now_ms, gaps);
};

// For comparing two states of one log.
struct ReadKeyStates {
  static constexpr std::string_view kMethod = "keys.states";
  using Reply = KeyStates;

  // It reads all of a collection.
  static constexpr CallOptions kCall{Priority::kRead, 30min};

  LogId log{};
  std::vector<Bytes> keys;
  HARBOR_FIELDS(log, keys);
};

Task<PartPage> AnswerKeyParts(OpenLog& open_log, ReadKeyParts request);
Task<KeyNames> AnswerKeyNames(OpenLog& open_log, ListKeyNames request);
Task<KeyStates> AnswerKeyStates(OpenLog& open_log, ReadKeyStates request);

}  // namespace harbor
