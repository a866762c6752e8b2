#include "log/collections/exported_effect.h"

#include <algorithm>
#include <charconv>
#include <cmath>
#include <nlohmann/json.hpp>

#include "core/base/base64.h"
#include "log/collections/collection.h"

namespace harbor {
namespace {

using Json = nlohmann::ordered_json;

// Sums of a few such numbers do not overflow.
constexpr int64_t kLargest = int64_t{1} << 60;

[[noreturn]] void FailAt(std::string_view name) { Fail(Fault::kInvalid, "its {} is bad", name); }

template <class Number>
Number NumberOf(std::string_view text, std::string_view name) {
  Number number{};
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error != std::errc() || end != text.end()) FailAt(name);
  return number;
}

Bytes Decoded(const Json& text, bool is_plain, std::string_view name, size_t most) {
  std::optional<Bytes> bytes = is_plain ? text.get<Bytes>() : FromBase64(text.get<std::string>());
  if (!bytes || bytes->size() > most) FailAt(name);
  return std::move(*bytes);
}

Bytes BytesIn(const Json& object, const std::string& name, size_t most) {
  const bool is_plain = object.contains(name);
  return Decoded(object.at(is_plain ? name : name + "_base64"), is_plain, name, most);
}

int64_t IntegerIn(const Json& object, const std::string& name, int64_t least = 0,
                  int64_t most = kLargest) {
  const Json& number = object.at(name);
  if (!number.is_number_integer()) FailAt(name);
  if (number.get<int64_t>() < least || number.get<int64_t>() > most) FailAt(name);
  return number;
}

MessageId IdIn(const Json& object, const std::string& name) {
  const std::string text = object.at(name);
  const size_t dash = text.find('-');
  if (dash == std::string::npos) FailAt(name);
  return {NumberOf<uint64_t>(text.substr(0, dash), name),
          NumberOf<uint64_t>(text.substr(dash + 1), name)};
}

Bytes MessageIn(const Json& object) {
  const bool is_plain = object.contains("fields");
  std::vector<Bytes> words;
  for (const Json& word : object.at(is_plain ? "fields" : "fields_base64")) {
    words.push_back(Decoded(word, is_plain, "fields", kMaxValueBytes));
  }
  Bytes message = EncodeMessage(std::vector<BytesView>(words.begin(), words.end()));
  if (words.empty() || words.size() % 2 != 0 || message.size() > kMaxValueBytes) FailAt("fields");
  return message;
}

void ParseName(const Json& object, MemberKind member, ExportedEffect& effect) {
  using enum MemberKind;
  if (member == kField) effect.name = BytesIn(object, "field", kMaxFieldBytes);
  if (member == kElement) effect.place = IntegerIn(object, "place", -kLargest);
  if (member == kSetMember || member == kScore) {
    effect.name = BytesIn(object, "member", kMaxMemberBytes);
  }
  if (member == kGroup || member == kConsumer || member == kPending) {
    effect.name = BytesIn(object, "group", kMaxGroupNameBytes);
  }
  if (member == kConsumer) effect.consumer = BytesIn(object, "consumer", kMaxGroupNameBytes);
  if (member == kMessage || member == kPending) effect.id = IdIn(object, "id");
}

void ParseValue(const Json& object, MemberKind member, ExportedEffect& effect) {
  if (member == MemberKind::kScore) {
    const auto score = NumberOf<double>(object.at("score").get<std::string>(), "score");
    if (std::isnan(score)) FailAt("score");
    effect.value = EncodeScore(score);
  } else if (member == MemberKind::kMessage) {
    effect.value = MessageIn(object);
  } else if (member == MemberKind::kGroup) {
    effect.id = IdIn(object, "last_id");
  } else if (member == MemberKind::kConsumer) {
    effect.date_ms = IntegerIn(object, "seen_ms", -kLargest);
  } else if (member == MemberKind::kPending) {
    effect.consumer = BytesIn(object, "consumer", kMaxGroupNameBytes);
    effect.date_ms = IntegerIn(object, "delivered_ms", -kLargest);
    // 0.4.0 let it grow past the largest.
    if (!object.at("deliveries").is_number_unsigned()) FailAt("deliveries");
    effect.count = std::min<uint64_t>(object.at("deliveries").get<uint64_t>(), INT64_MAX);
  } else if (member != MemberKind::kSetMember) {
    effect.value = BytesIn(object, "value", kMaxValueBytes);
  }
}

ExportedEffect ParseEffect(const Json& object) {
  const std::string op = object.at("op");
  const auto* traits = std::ranges::find(kEffectKinds, op, &KindTraits::export_name);
  if (op.empty() || traits == kEffectKinds.end()) FailAt("op");
  ExportedEffect effect{traits->kind, BytesIn(object, "key", kMaxKeyBytes)};
  if (traits->Has(KindTraits::kField)) ParseName(object, traits->member, effect);
  if (traits->Has(KindTraits::kValue)) ParseValue(object, traits->member, effect);
  if (traits->Has(KindTraits::kOffset)) {
    effect.place =
        IntegerIn(object, "offset", 0, int64_t{kMaxValueBytes} - std::ssize(effect.value));
  }
  if (traits->type == KeyType::kStream) effect.id = IdIn(object, "last_id");
  if (traits->Has(KindTraits::kCount)) {
    effect.count = IntegerIn(object, traits->type == KeyType::kHash ? "field_count" : "count");
  }
  if (traits->Has(KindTraits::kDeadline) && object.contains("expires_ms")) {
    effect.date_ms = std::min(IntegerIn(object, "expires_ms", 1, INT64_MAX), kLargest);
  }
  if (object.value("unfinished", false)) effect.is_unfinished = true;
  return effect;
}

}  // namespace

ExportedEffects ParseEffects(const Json& effects) try {
  if (!effects.is_array()) FailAt("effects");
  ExportedEffects parsed;
  std::ranges::transform(effects, std::back_inserter(parsed), ParseEffect);
  return parsed;
} catch (const Json::exception& error) {
  Fail(Fault::kInvalid, "{}", error.what());
}

KeyType OwnerOf(EffectKind kind) {
  if (!TraitsOf(kind).Has(KindTraits::kField)) return KeyType::kNone;
  KeyType type = KeyType::kHash;
  while (std::ranges::count(MemberKindsOf(type), TraitsOf(kind).member) == 0) {
    type = static_cast<KeyType>(Raw(type) + 1);
  }
  return type;
}

std::vector<Bytes> KeysOf(const ExportedEffects& effects) {
  std::vector<Bytes> keys;
  std::ranges::transform(effects, std::back_inserter(keys), &ExportedEffect::key);
  std::ranges::sort(keys);
  keys.erase(std::ranges::unique(keys).begin(), keys.end());
  return keys;
}

}  // namespace harbor
