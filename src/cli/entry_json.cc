#include "cli/entry_json.h"

#include <openssl/evp.h>

#include <boost/beast/websocket/detail/utf8_checker.hpp>

namespace harbor {
namespace {

using Json = nlohmann::ordered_json;

// By EffectKind, and the same as in HARBOR.LOG.
constexpr const char* kEffectNames[] = {"",        "set",  "del",  "hash",
                                        "delhash", "hset", "hdel", "hclear"};

std::string Base64(BytesView bytes) {
  std::string text((bytes.size() + 2) / 3 * 4, '\0');
  EVP_EncodeBlock(reinterpret_cast<unsigned char*>(text.data()),
                  reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size());
  return text;
}

Json EffectJson(const Effect& effect) {
  using enum EffectKind;
  const EffectKind kind = effect.kind;
  Json json = {{"op", kEffectNames[Raw(kind)]}};
  PutBytes(json, "key", effect.key);
  if (kind == kPutField || kind == kDeleteField) PutBytes(json, "field", effect.field);
  if (kind == kPutString || kind == kPutField) PutBytes(json, "value", effect.value);
  if (kind == kPutHash) json["field_count"] = effect.field_count;
  if (effect.expires_ms != 0) json["expires_ms"] = effect.expires_ms;
  return json;
}

}  // namespace

void PutBytes(Json& object, const std::string& name, BytesView bytes) {
  if (boost::beast::websocket::detail::check_utf8(bytes.data(), bytes.size())) {
    object[name] = bytes;
  } else {
    object[name + "_base64"] = Base64(bytes);
  }
}

std::string EntryJson(LogId log, Position position, const Entry& entry) {
  Json json = {{"log", Raw(log)},
               {"position", position},
               {"time_ms", entry.time_ms},
               {"effects", Json::array()}};
  BytesView effects = entry.effects;
  while (const std::optional<Effect> effect = TakeEffect(effects)) {
    json["effects"].push_back(EffectJson(*effect));
  }
  return json.dump();
}

}  // namespace harbor
