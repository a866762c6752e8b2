#include "log/collections/exported_effect.h"

#include <algorithm>
#include <charconv>
#include <cmath>
#include <map>
#include <nlohmann/json.hpp>

#include "core/base/base64.h"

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
    effect.count = IntegerIn(object, "deliveries", 0, INT64_MAX);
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
  return effect;
}

// Tells one row from another, and one patch of a string from another.
using RowName =
    std::tuple<BytesView, RowKind, MemberKind, bool, BytesView, BytesView, int64_t, MessageId>;

std::map<RowName, const ExportedEffect*> LastOfEachRow(const ExportedEffects& effects) {
  std::map<RowName, const ExportedEffect*> last;
  for (const ExportedEffect& effect : effects) {
    const KindTraits& traits = TraitsOf(effect.kind);
    const MemberKind member = traits.member;
    const bool is_whole_row = traits.op == RowOp::kPut || traits.op == RowOp::kDelete;
    const bool has_id = member == MemberKind::kMessage || member == MemberKind::kPending;
    last[{effect.key, traits.row, member, is_whole_row, effect.name,
          member == MemberKind::kConsumer ? BytesView(effect.consumer) : "", effect.place,
          has_id ? effect.id : MessageId()}] = &effect;
  }
  return last;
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

std::vector<Bytes> KeysOf(const ExportedEffects& effects) {
  std::vector<Bytes> keys;
  std::ranges::transform(effects, std::back_inserter(keys), &ExportedEffect::key);
  std::ranges::sort(keys);
  keys.erase(std::ranges::unique(keys).begin(), keys.end());
  return keys;
}

bool IsSameWrite(const ExportedEffects& lost, bool rows, const ExportedEffects& found,
                 WallMs date_ms) {
  auto unmatched = LastOfEachRow(found);
  for (const auto& [row, effect] : LastOfEachRow(lost)) {
    const KindTraits& traits = TraitsOf(effect->kind);
    ExportedEffect expected = *effect;
    if (traits.Has(KindTraits::kDeadline) && expected.date_ms != 0) {
      expected.date_ms = std::max(expected.date_ms, date_ms);
    }
    const auto match = unmatched.extract(row);
    const bool may_be_left_out = rows && traits.op == RowOp::kPut &&
                                 traits.member != MemberKind::kField &&
                                 traits.member != MemberKind::kElement;
    if (match ? *match.mapped() != expected : !may_be_left_out) return false;
  }
  const auto may_be_added = [rows](const auto& row) {
    const EffectKind kind = row.second->kind;
    // Rows delete a stream's members by name.
    if (kind == EffectKind::kDeleteMembers) return rows;
    // These are also written when only a count or a bound changes that an export does not show.
    return (row.second->IsHeader() && !IsDelete(kind)) || kind == EffectKind::kPutGroup ||
           kind == EffectKind::kPutConsumer;
  };
  return std::ranges::all_of(unmatched, may_be_added) && KeysOf(lost) == KeysOf(found);
}

}  // namespace harbor
