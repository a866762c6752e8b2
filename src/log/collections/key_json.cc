#include "log/collections/key_json.h"

#include "log/collections/collection.h"
#include "log/state/entry_json.h"

namespace harbor {
namespace {

// What a member takes in JSON besides its own bytes.
constexpr size_t kBytesPerMember = 32;

const char* PluralOf(MemberKind member) {
  switch (member) {
    case MemberKind::kField:
      return "fields";
    case MemberKind::kElement:
      return "elements";
    case MemberKind::kMessage:
      return "messages";
    case MemberKind::kGroup:
      return "groups";
    case MemberKind::kConsumer:
      return "consumers";
    case MemberKind::kPending:
      return "pending";
    default:
      return "members";
  }
}

}  // namespace

nlohmann::ordered_json KeyToJson(Transaction& data, BytesView key, size_t most_bytes) {
  const Transaction::Key found = data.Get(key);
  nlohmann::ordered_json object;
  SetBytesMember(object, "key", key);
  object["type"] = TypeName(found.type);
  if (!found.deadline.never()) object["expires_ms"] = data.time().DateOf(found.deadline);
  if (found.type == KeyType::kString) SetBytesMember(object, "value", found.value);
  if (!IsCollection(found.type)) return object;

  object["count"] = found.field_count;
  size_t bytes = 0;
  bool truncated = false;
  for (const MemberKind member : MemberKindsOf(found.type)) {
    const EffectKind kind = KindThatPuts(member);
    if (IsBookkeeping(kind)) continue;
    auto members = nlohmann::ordered_json::array();
    data.ScanMembers(key, {member}, ScanOrder::kAscending, [&](BytesView name, BytesView value) {
      truncated = bytes > most_bytes;
      if (truncated) return false;
      bytes += kBytesPerMember + name.size() + value.size();
      SetDetails(members.emplace_back(), {kind, {}, name, value}, data.time());
      members.back().erase("key");
      return true;
    });
    object[PluralOf(member)] = std::move(members);
  }
  if (truncated) object["truncated"] = true;
  return object;
}

}  // namespace harbor
