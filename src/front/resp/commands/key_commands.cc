#include <algorithm>

#include "front/resp/jobs/values.h"
#include "log/collections/collection.h"
#include "log/state/slot_note.h"

namespace harbor::resp {
namespace {

using Key = Transaction::Key;
using enum Transaction::Type;

void Del(const Call& call) {
  // Past this, one note stands for all its missing keys, so that they cannot make a large entry.
  constexpr size_t kMostNoteBytes = 256 * kKiB;
  size_t note_bytes = 0;
  const auto deletes = [&](BytesView key) {
    const bool existed = note_bytes < kMostNoteBytes ? call.Delete(key) : call.data.Delete(key);
    if (!existed) note_bytes += key.size() + 2;
    return existed;
  };
  const int64_t deleted = std::ranges::count_if(call.args.subspan(1), deletes);
  if (note_bytes >= kMostNoteBytes) NoteWholeSlot(call.data, SlotOf(call.args[1]));
  call.reply.Integer(deleted);
}

void Exists(const Call& call) {
  const auto exists = [&](BytesView key) { return call.data.Get(key).type != kNone; };
  call.reply.Integer(std::ranges::count_if(call.args.subspan(1), exists));
}

void Type(const Call& call) { call.reply.Status(TypeName(call.data.Get(call.args[1]).type)); }

// An entry can be applied without reads, so it must hold every field again.
void CopyHash(const Call& call, BytesView from, BytesView to, Deadline deadline) {
  // As many as one request can set. Each takes memory until the entry is applied.
  constexpr size_t kMostFields = 512 * kKiB;
  std::vector<std::pair<Bytes, Bytes>> fields;
  size_t bytes = 0;
  call.data.ScanFields(from, "", [&](BytesView field, BytesView value) {
    bytes += to.size() + field.size() + value.size();
    fields.emplace_back(field, value);
    return bytes <= kMaxEntryBytes && fields.size() <= kMostFields;
  });
  if (fields.size() > kMostFields) {
    throw Abort("ERR hash exceeds the limit of 524288 fields for RENAME");
  }
  if (bytes > kMaxEntryBytes) throw Abort("ERR hash exceeds the limit of 32 MiB for an entry");
  call.data.Delete(to);
  for (const auto& [field, value] : fields) {
    call.data.SetField(to, field, value);
  }
  if (!deadline.never()) call.data.SetExpiry(to, deadline);
}

// Returns false, having changed nothing, if `only_new` and the new name is taken.
bool Move(const Call& call, bool only_new) {
  const BytesView from = call.args[1];
  const BytesView to = call.args[2];
  const Key key = call.data.Get(from);
  if (key.type == kNone) Reject("ERR no such key");
  if (from == to || (only_new && call.data.Get(to).type != kNone)) return false;
  if (key.type == kString) {
    call.data.SetString(to, key.value, key.deadline);
  } else if (key.type == kHash) {
    CopyHash(call, from, to, key.deadline);
  } else {
    CopyCollection(call.data, from, key, to);
  }
  return call.data.Delete(from);
}

void Rename(const Call& call) {
  Move(call, /*only_new=*/false);
  call.reply.Ok();
}

void RenameNx(const Call& call) { call.reply.Integer(Move(call, /*only_new=*/true)); }

struct ExpiryCondition {
  bool without = false;
  bool with = false;
  bool later = false;
  bool earlier = false;

  // No expiry counts as the latest one.
  bool Holds(WallMs old_ms, WallMs new_ms) const {
    if (old_ms == 0) return !with && !later;
    return !without && (!later || new_ms > old_ms) && (!earlier || new_ms < old_ms);
  }
};

ExpiryCondition ParseCondition(Args words) {
  ExpiryCondition condition;
  for (const BytesView word : words) {
    if (Is(word, "nx")) {
      condition.without = true;
    } else if (Is(word, "xx")) {
      condition.with = true;
    } else if (Is(word, "gt")) {
      condition.later = true;
    } else if (Is(word, "lt")) {
      condition.earlier = true;
    } else {
      Reject("ERR Unsupported option {}", Quotable(word));
    }
  }
  if (condition.without && (condition.with || condition.later || condition.earlier)) {
    Reject("ERR NX and XX, GT or LT options at the same time are not compatible");
  }
  if (condition.later && condition.earlier) {
    Reject("ERR GT and LT options at the same time are not compatible");
  }
  return condition;
}

template <TimeUnit kUnit>
void Expire(const Call& call) {
  const BytesView name = call.args[1];
  const ExpiryCondition condition = ParseCondition(call.args.subspan(3));
  const Deadline when = DeadlineOf(call, IntegerArg(call.args[2]), kUnit);
  const Key key = call.data.Get(name);
  if (key.type == kNone) return call.reply.Integer(0);
  const LogTime& time = call.data.time();
  const bool holds = condition.Holds(time.SureEnd(key.deadline), when.at_ms);
  if (holds != condition.Holds(time.EarliestEnd(key.deadline), when.at_ms)) LogTime::FailInDoubt();
  if (!holds) return call.reply.Integer(0);
  if (HasPassed(call, when)) {
    call.data.Delete(name);
  } else {
    call.data.SetExpiry(name, when);
  }
  call.reply.Integer(1);
}

void Persist(const Call& call) {
  const bool expires = !call.data.Get(call.args[1]).deadline.never();
  if (expires) call.data.SetExpiry(call.args[1], 0);
  call.reply.Integer(expires);
}

template <TimeUnit kUnit>
void Ttl(const Call& call) {
  const Key key = call.data.Get(call.args[1]);
  if (key.type == kNone) return call.reply.Integer(-2);
  if (key.deadline.never()) return call.reply.Integer(-1);
  const LogTime& time = call.data.time();
  const WallMs end_ms = time.LikelyEnd(key.deadline);
  const WallMs origin = kUnit.from_now ? time.now_ms : time.ahead_of_date_ms;
  const uint64_t ms = end_ms > origin ? static_cast<uint64_t>(end_ms) - origin : 0;
  call.reply.Integer((ms + kUnit.milliseconds / 2) / kUnit.milliseconds);
}

}  // namespace

Commands KeyCommands() {
  using enum Access;
  constexpr std::string_view kSeconds = "key seconds [NX|XX|GT|LT]";
  constexpr std::string_view kMilliseconds = "key milliseconds [NX|XX|GT|LT]";
  return {
      {"exists", "key [key ...]", -2, kReadOnly, kAllKeys, Exists},
      {"type", "key", 2, kReadOnly, kOneKey, Type},
      {"ttl", "key", 2, kReadOnly, kOneKey, Ttl<kInSeconds>},
      {"pttl", "key", 2, kReadOnly, kOneKey, Ttl<kInMilliseconds>},
      {"expiretime", "key", 2, kReadOnly, kOneKey, Ttl<kAtSecond>},
      {"pexpiretime", "key", 2, kReadOnly, kOneKey, Ttl<kAtMillisecond>},
      {"del", "key [key ...]", -2, kReadWrite, kAllKeys, Del},
      {"unlink", "key [key ...]", -2, kReadWrite, kAllKeys, Del},
      {"rename", "key newkey", 3, kReadWrite, kTwoKeys, Rename},
      {"renamenx", "key newkey", 3, kReadWrite, kTwoKeys, RenameNx},
      {"expire", kSeconds, -3, kReadWrite, kOneKey, Expire<kInSeconds>},
      {"pexpire", kMilliseconds, -3, kReadWrite, kOneKey, Expire<kInMilliseconds>},
      {"expireat", kSeconds, -3, kReadWrite, kOneKey, Expire<kAtSecond>},
      {"pexpireat", kMilliseconds, -3, kReadWrite, kOneKey, Expire<kAtMillisecond>},
      {"persist", "key", 2, kReadWrite, kOneKey, Persist},
  };
}

}  // namespace harbor::resp
