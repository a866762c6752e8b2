#include "log/state/entry_json.h"

#include <algorithm>
#include <boost/locale/utf.hpp>

#include "core/base/base64.h"
#include "log/state/shown_effect.h"
#include "log/state/unfinished.h"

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

// Sets one member of an object.
struct DetailWriter {
  nlohmann::ordered_json& object;
  std::string name;

  void operator()(BytesView bytes) const { SetBytesMember(object, name, bytes); }
  void operator()(const std::string& text) const { object[name] = text; }
  void operator()(const EffectDetail::Words& words) const {
    const bool plain = std::ranges::all_of(words, IsUtf8);
    auto& array = object[plain ? name : name + "_base64"] = nlohmann::ordered_json::array();
    for (const BytesView word : words) {
      array.push_back(plain ? Bytes(word) : ToBase64(word));
    }
  }
  void operator()(int64_t number) const { object[name] = number; }
  void operator()(EffectDetail::Expiry expiry) const {
    if (!expiry.never) object[name] = expiry.date_ms;
  }
};

}  // namespace

void SetBytesMember(nlohmann::ordered_json& object, const std::string& name, BytesView bytes) {
  if (IsUtf8(bytes)) {
    object[name] = bytes;
  } else {
    object[name + "_base64"] = ToBase64(bytes);
  }
}

void SetDetails(nlohmann::ordered_json& object, const Effect& effect, const LogTime& dates) {
  for (const EffectDetail& detail : DetailsOf(effect, dates)) {
    std::visit(DetailWriter{object, std::string(detail.name)}, detail.value);
  }
  if (IsUnfinished(effect.deadline)) object["unfinished"] = true;
}

nlohmann::ordered_json EntryToJson(Position position, const Entry& entry, const LogTime& dates) {
  auto effects = nlohmann::ordered_json::array();
  BytesView rest = entry.effects;
  while (const auto effect = TakeEffect(rest)) {
    if (IsBookkeeping(effect->kind)) continue;
    nlohmann::ordered_json& object = effects.emplace_back();
    object["op"] = TraitsOf(effect->kind).export_name;
    SetDetails(object, *effect, dates);
  }
  return {{"position", position}, {"time_ms", entry.time_ms}, {"effects", std::move(effects)}};
}

}  // namespace harbor
