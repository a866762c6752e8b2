#pragma once

// The one table of the kinds of effect. It says what each carries, which row it changes, what users
// see of it, and from which level it may be written. Encoding, applying, exports and HARBOR.LOG all
// follow it.

#include <array>

#include "core/base/level.h"

namespace harbor {

// Headers store these numbers. A *collection* is a key of any type but a string.
enum class KeyType : uint8_t {
  kNone = 0,
  kString = 1,
  kHash = 2,
  kList = 3,
  kSet = 4,
  kSortedSet = 5,
  kStream = 6,
};

constexpr bool IsCollection(KeyType type) { return type >= KeyType::kHash; }
// As TYPE answers.
constexpr std::string_view TypeName(KeyType type) {
  return std::array{"none", "string", "hash", "list", "set", "zset", "stream"}[Raw(type)];
}

// See log/state/rows.h.
enum class RowKind : char {
  kDeadline = 'e',
  kField = 'f',  // A member of any collection.
  kHash = 'h',   // The header of any collection.
  kFiledBelow = 'i',
  kLife = 'l',
  kString = 's'
};

// What a row of a collection holds. See log/state/members.h.
enum class MemberKind : char {
  kField = 0,
  kConsumer = 'c',
  kGroup = 'g',
  kElement = 'l',
  kPlaced = 'n',
  kOrder = 'o',
  kPending = 'p',
  kOwned = 'q',
  kSetMember = 's',
  kMessage = 'x',
  kScore = 'z',
};

enum class EffectKind : uint8_t {
  kPutString = 1,
  kDeleteString = 2,
  // These two change only the header. Fields have effects of their own.
  kPutHash = 3,
  kDeleteHash = 4,
  kPutField = 5,
  kDeleteField = 6,
  kDeleteFields = 7,
  // These two change a string that exists, and give its size afterwards. See log/state/patch.h.
  kPutRange = 8,
  kPutExpiry = 9,
  // These three keep the index of collections that expire. See log/state/rows.h.
  kPutDeadline = 10,
  kDeleteDeadline = 11,
  kPutFiledBelow = 12,  // Its key is empty.
  kPutLife = 13,
  // These five change only the header, too.
  kPutList = 14,
  kPutSet = 15,
  kPutSortedSet = 16,
  kPutStream = 17,
  kDeleteCollection = 18,
  kDeleteMembers = 19,
  kPutElement = 20,
  kDeleteElement = 21,
  kPutSetMember = 22,
  kDeleteSetMember = 23,
  kPutScore = 24,
  kDeleteScore = 25,
  kPutOrder = 26,
  kDeleteOrder = 27,
  kPutMessage = 28,
  kDeleteMessage = 29,
  kPutGroup = 30,
  kDeleteGroup = 31,
  kPutConsumer = 32,
  kDeleteConsumer = 33,
  kPutPending = 34,
  kDeletePending = 35,
  kPutOwned = 36,
  kDeleteOwned = 37,
  kPutPlaced = 38,
  kDeletePlaced = 39,
  kMoveSetMember = 40,
  // These are *notes*, which change no row. They are evidence for restores and replays.
  kNoteWrite = 41,   // A client's write found the key as it would have left it.
  kNoteReplay = 42,  // The entry is the replay of the lost write that the value names.
  kNoteSlot = 43,    // As kNoteWrite, for any keys of the slot that the value names. It has no key.
};

enum class RowOp : uint8_t { kPut, kDelete, kDeletePrefix, kPatch, kNone };

struct KindTraits {
  // What an effect carries after its key, in this order, and what else is true of it.
  enum Flag : uint16_t {
    kField = 1 << 0,
    kValue = 1 << 1,
    kCount = 1 << 2,
    kNames = 1 << 3,  // It may have them.
    kSummary = 1 << 4,
    kOffset = 1 << 5,
    kSize = 1 << 6,
    kDueTime = 1 << 7,
    kDeadline = 1 << 8,  // It may have one.
    // It stores a user's data, so it needs room that a delete does not.
    kGrows = 1 << 9,
    // It keeps an index or is a note, so no key's value depends on it. Users never see it.
    kBookkeeping = 1 << 10,
  };

  constexpr bool Has(Flag flag) const { return (flags & flag) != 0; }

  EffectKind kind;
  std::string_view export_name;
  std::string_view log_word;  // In HARBOR.LOG.
  int flags;
  RowOp op;
  RowKind row;
  FormatLevel level = FormatLevel::kStringsAndHashes;
  KeyType type = KeyType::kNone;  // Of the header that it puts.
  MemberKind member = MemberKind::kField;
};

constexpr auto MakeKindTable() {
  using enum EffectKind;
  using enum KindTraits::Flag;
  using enum RowOp;
  using Name = std::string_view;
  using T = KindTraits;
  constexpr FormatLevel kFirst = FormatLevel::kStringsAndHashes;
  constexpr FormatLevel kSecond = FormatLevel::kCollections;
  const auto header = [](EffectKind kind, Name name, Name word, KeyType type) {
    return T{kind, name, word, kCount | kSummary | kDeadline, kPut, RowKind::kHash, kSecond, type};
  };
  const auto put = [](EffectKind kind, Name name, Name word, MemberKind member, int flags) {
    return T{kind, name, word, kField | flags, kPut, RowKind::kField, kSecond, {}, member};
  };
  const auto erase = [](EffectKind kind, Name name, Name word, MemberKind member, int flags = 0) {
    return T{kind, name, word, kField | flags, kDelete, RowKind::kField, kSecond, {}, member};
  };
  return std::array{
      T{kPutString, "set", "set", kValue | kDeadline | kGrows, kPut, RowKind::kString},
      T{kDeleteString, "delete", "del", 0, kDelete, RowKind::kString},
      T{kPutHash, "set_hash", "hash", kCount | kNames | kDeadline, kPut, RowKind::kHash, kFirst,
        KeyType::kHash},
      T{kDeleteHash, "delete_hash", "delhash", 0, kDelete, RowKind::kHash},
      T{kPutField, "set_field", "hset", kField | kValue | kGrows, kPut, RowKind::kField},
      T{kDeleteField, "delete_field", "hdel", kField, kDelete, RowKind::kField},
      T{kDeleteFields, "delete_fields", "hclear", 0, kDeletePrefix, RowKind::kField},
      T{kPutRange, "set_range", "setrange", kValue | kOffset | kSize | kDeadline | kGrows, kPatch,
        RowKind::kString},
      T{kPutExpiry, "set_expiry", "expire", kSize | kDeadline | kGrows, kPatch, RowKind::kString},
      T{kPutDeadline, "", "", kDueTime | kBookkeeping, kPut, RowKind::kDeadline},
      T{kDeleteDeadline, "", "", kDueTime | kBookkeeping, kDelete, RowKind::kDeadline},
      T{kPutFiledBelow, "", "", kValue | kBookkeeping, kPut, RowKind::kFiledBelow},
      T{kPutLife, "", "", kValue | kDeadline | kBookkeeping, kPut, RowKind::kLife,
        FormatLevel::kRetired},

      header(kPutList, "set_list", "list", KeyType::kList),
      header(kPutSet, "set_set", "sset", KeyType::kSet),
      header(kPutSortedSet, "set_zset", "zset", KeyType::kSortedSet),
      header(kPutStream, "set_stream", "stream", KeyType::kStream),
      T{kDeleteCollection, "delete_collection", "delcollection", 0, kDelete, RowKind::kHash,
        kSecond},
      T{kDeleteMembers, "delete_members", "clear", 0, kDeletePrefix, RowKind::kField, kSecond},
      put(kPutElement, "set_element", "lset", MemberKind::kElement, kValue | kGrows),
      erase(kDeleteElement, "delete_element", "ldel", MemberKind::kElement),
      put(kPutSetMember, "set_member", "sadd", MemberKind::kSetMember, kValue | kGrows),
      erase(kDeleteSetMember, "delete_member", "srem", MemberKind::kSetMember),
      put(kPutScore, "set_score", "zadd", MemberKind::kScore, kValue | kGrows),
      erase(kDeleteScore, "delete_score", "zrem", MemberKind::kScore),
      put(kPutOrder, "", "", MemberKind::kOrder, kBookkeeping),
      erase(kDeleteOrder, "", "", MemberKind::kOrder, kBookkeeping),
      put(kPutMessage, "set_message", "xadd", MemberKind::kMessage, kValue | kGrows),
      erase(kDeleteMessage, "delete_message", "xdel", MemberKind::kMessage),
      put(kPutGroup, "set_group", "xgroup", MemberKind::kGroup, kValue),
      erase(kDeleteGroup, "delete_group", "xdelgroup", MemberKind::kGroup),
      put(kPutConsumer, "set_consumer", "xconsumer", MemberKind::kConsumer, kValue),
      erase(kDeleteConsumer, "delete_consumer", "xdelconsumer", MemberKind::kConsumer),
      put(kPutPending, "set_pending", "xpending", MemberKind::kPending, kValue),
      erase(kDeletePending, "delete_pending", "xack", MemberKind::kPending),
      put(kPutOwned, "", "", MemberKind::kOwned, kBookkeeping),
      erase(kDeleteOwned, "", "", MemberKind::kOwned, kBookkeeping),
      put(kPutPlaced, "", "", MemberKind::kPlaced, kValue | kBookkeeping),
      erase(kDeletePlaced, "", "", MemberKind::kPlaced, kBookkeeping),
      put(kMoveSetMember, "", "", MemberKind::kSetMember, kValue | kBookkeeping),

      T{kNoteWrite, "", "", kBookkeeping, kNone, {}},
      T{kNoteReplay, "", "", kValue | kBookkeeping, kNone, {}},
      T{kNoteSlot, "", "", kValue | kBookkeeping, kNone, {}},
  };
}

// In the order of their numbers.
inline constexpr auto kEffectKinds = MakeKindTable();

constexpr bool IsKnown(EffectKind kind) { return Raw(kind) - 1U < kEffectKinds.size(); }
constexpr const KindTraits& TraitsOf(EffectKind kind) { return kEffectKinds[Raw(kind) - 1]; }

constexpr bool HasValue(EffectKind kind) { return TraitsOf(kind).Has(KindTraits::kValue); }
constexpr bool IsPatch(EffectKind kind) { return TraitsOf(kind).op == RowOp::kPatch; }
constexpr bool IsDelete(EffectKind kind) {
  return TraitsOf(kind).op == RowOp::kDelete || TraitsOf(kind).op == RowOp::kDeletePrefix;
}
constexpr bool IsBookkeeping(EffectKind kind) {
  return TraitsOf(kind).Has(KindTraits::kBookkeeping);
}
constexpr bool IsNote(EffectKind kind) { return TraitsOf(kind).op == RowOp::kNone; }
// Whether somebody has written its key, even if to no effect.
constexpr bool ShowsWrite(EffectKind kind) { return !IsBookkeeping(kind) || IsNote(kind); }
constexpr bool MayWrite(EffectKind kind, FormatLevel level) {
  return TraitsOf(kind).level <= level;
}

// Whether the table has effects for it.
bool IsKnown(MemberKind member);
EffectKind KindThatPuts(MemberKind member);
EffectKind KindThatDeletes(MemberKind member);
// Of a string, or a collection's header.
EffectKind KindThatPuts(KeyType type);
EffectKind KindThatDeletes(KeyType type);

}  // namespace harbor
