#include "log/state/entry_json.h"

#include <boost/locale/utf.hpp>

#include "core/base/base64.h"

namespace harbor {
namespace {

bool IsUtf8(BytesView bytes) {
  namespace utf = boost::locale::utf;
  for (auto next = bytes.begin(); next != bytes.end();) {
    const utf::code_point point = utf::utf_traits<char>::decode(next, bytes.end());
    if (point == utf::illegal || point == utf::incomplete) return false;
  }
  return true;
}

const char* NameOf(EffectKind kind) {
  switch (kind) {
    case EffectKind::kPutString:
      return "set";
    case EffectKind::kDeleteString:
      return "delete";
    case EffectKind::kPutHash:
      return "set_hash";
    case EffectKind::kDeleteHash:
      return "delete_hash";
    case EffectKind::kPutField:
      return "set_field";
    case EffectKind::kDeleteField:
      return "delete_field";
    case EffectKind::kDeleteFields:
      return "delete_fields";
    case EffectKind::kPutRange:
      return "set_range";
    case EffectKind::kPutExpiry:
      return "set_expiry";
    case EffectKind::kPutDeadline:
    case EffectKind::kDeleteDeadline:
    case EffectKind::kPutFiledBelow:
    case EffectKind::kPutLife:
      break;
  }
  __builtin_unreachable();
}

}  // namespace

void SetBytesMember(nlohmann::ordered_json& object, const std::string& name, BytesView bytes) {
  if (IsUtf8(bytes)) {
    object[name] = bytes;
  } else {
    object[name + "_base64"] = ToBase64(bytes);
  }
}

nlohmann::ordered_json EntryToJson(Position position, const Entry& entry, const LogTime& dates) {
  auto effects = nlohmann::ordered_json::array();
  BytesView rest = entry.effects;
  while (const auto effect = TakeEffect(rest)) {
    if (IsBookkeeping(effect->kind)) continue;
    nlohmann::ordered_json& object = effects.emplace_back();
    object["op"] = NameOf(effect->kind);
    SetBytesMember(object, "key", effect->key);
    if (HasField(effect->kind)) SetBytesMember(object, "field", effect->field);
    if (effect->kind == EffectKind::kPutRange) object["offset"] = effect->offset;
    if (HasValue(effect->kind)) SetBytesMember(object, "value", effect->value);
    if (effect->kind == EffectKind::kPutHash) object["field_count"] = effect->field_count;
    if (!effect->deadline.never()) object["expires_ms"] = dates.DateOf(effect->deadline);
  }
  return {{"position", position}, {"time_ms", entry.time_ms}, {"effects", std::move(effects)}};
}

}  // namespace harbor
