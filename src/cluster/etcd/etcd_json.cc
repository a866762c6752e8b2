#include "cluster/etcd/etcd_json.h"

#include <nlohmann/json.hpp>

#include "core/base/base64.h"

namespace harbor::etcd_json {
namespace {

using nlohmann::json;
using Record = MetaStore::Record;

Bytes Decoded(std::string_view text) {
  std::optional<Bytes> bytes = FromBase64(text);
  if (!bytes) throw std::invalid_argument("bad base64");
  return std::move(*bytes);
}

// The gateway leaves out fields that are zero or empty, and writes 64-bit numbers as strings.
int64_t Number(const json& object, const char* name) { return std::stoll(object.value(name, "0")); }

const json& List(const json& object, const char* name) {
  static const json kEmpty = json::array();
  return object.contains(name) ? object[name] : kEmpty;
}

MetaStore::Revision RevisionOf(const json& response) {
  return Number(response.at("header"), "revision");
}

Record ToRecord(const json& pair) {
  return {Decoded(pair.value("key", "")), Decoded(pair.value("value", "")),
          Number(pair, "mod_revision")};
}

json KeysUnder(const std::string& prefix) {
  const std::string unbounded(1, '\0');
  std::string end = prefix.substr(0, prefix.find_last_not_of('\xff') + 1);
  if (!end.empty()) ++end.back();
  return {{"key", ToBase64(prefix.empty() ? unbounded : prefix)},
          {"range_end", ToBase64(end.empty() ? unbounded : end)}};
}

json PastRange(const std::string& key, MetaStore::Revision at) {
  json range = KeysUnder(key);
  if (!key.ends_with('/')) range.erase("range_end");
  range["revision"] = std::to_string(at);
  return range;
}

std::vector<Record> RecordsIn(const json& range) {
  std::vector<Record> records;
  std::ranges::transform(List(range, "kvs"), std::back_inserter(records), ToRecord);
  return records;
}

json Gets(const std::vector<std::string>& keys) {
  json gets = json::array();
  for (const std::string& key : keys) {
    gets.push_back({{"request_range", {{"key", ToBase64(key)}}}});
  }
  return gets;
}

template <class Convert>
auto Parse(BytesView text, Convert convert) {
  try {
    return convert(json::parse(text));
  } catch (const json::exception& error) {
    Fail(Fault::kUnreachable, "etcd sent an unexpected response: {}", error.what());
  } catch (const std::logic_error& error) {
    Fail(Fault::kUnreachable, "etcd sent an unexpected value: {}", error.what());
  }
}

}  // namespace

std::string TransactionRequest(const MetaStore::Transaction& transaction,
                               const ChangeCounts& counts) {
  json compare = json::array();
  for (const auto& [key, revision] : transaction.expect) {
    compare.push_back({{"key", ToBase64(key)},
                       {"target", "MOD"},
                       {"result", "EQUAL"},
                       {"mod_revision", std::to_string(revision)}});
  }
  for (const auto& [key, changes] : counts) {
    compare.push_back({{"key", ToBase64(key)},
                       {"target", "VERSION"},
                       {"result", "EQUAL"},
                       {"version", std::to_string(changes)}});
  }
  json gets = Gets(transaction.get);

  json success = json::array();
  for (const auto& [key, value] : transaction.put) {
    success.push_back({{"request_put", {{"key", ToBase64(key)}, {"value", ToBase64(value)}}}});
  }
  success.insert(success.end(), gets.begin(), gets.end());
  // etcd 3.4.23 keeps plain reads out of its log, and can then answer from the past after a pause.
  // Deleting a key that never exists takes the transaction through the log, and changes nothing.
  json failure = std::move(gets);
  if (transaction.put.empty()) {
    failure.push_back({{"request_delete_range", {{"key", ToBase64("?")}}}});
  }
  return json{{"compare", compare}, {"success", success}, {"failure", failure}}.dump();
}

std::string PlainReadRequest(const std::vector<std::string>& keys) {
  return json{{"success", Gets(keys)}}.dump();
}

MetaStore::Outcome ParseOutcome(const MetaStore::Transaction& transaction, BytesView response) {
  return Parse(response, [&](const json& parsed) {
    MetaStore::Outcome outcome{parsed.value("succeeded", false), RevisionOf(parsed)};
    size_t index = outcome.applied ? transaction.put.size() : 0;
    for (const std::string& key : transaction.get) {
      const json& found = List(parsed.at("responses").at(index++).at("response_range"), "kvs");
      outcome.got.push_back(found.empty() ? Record{key} : ToRecord(found.at(0)));
    }
    return outcome;
  });
}

std::string RangeRequest(const std::string& prefix) { return KeysUnder(prefix).dump(); }

std::string PastRangeRequest(const std::string& key, MetaStore::Revision at) {
  return PastRange(key, at).dump();
}

std::string ChangesRequest(const std::string& prefix, MetaStore::Revision since) {
  json range = KeysUnder(prefix);
  range["min_mod_revision"] = std::to_string(since + 1);
  return range.dump();
}

MetaStore::Changes ParseRange(BytesView response) {
  return Parse(response, [](const json& parsed) {
    return MetaStore::Changes{RevisionOf(parsed), RecordsIn(parsed)};
  });
}

std::string PastReadsRequest(
    const std::vector<std::pair<std::string, MetaStore::Revision>>& reads) {
  json gets = json::array();
  for (const auto& [key, at] : reads) {
    gets.push_back({{"request_range", PastRange(key, at)}});
  }
  return json{{"success", gets}}.dump();
}

std::vector<MetaStore::Changes> ParseRanges(size_t count, BytesView response) {
  return Parse(response, [count](const json& parsed) {
    std::vector<MetaStore::Changes> ranges;
    for (size_t i = 0; i < count; ++i) {
      ranges.push_back(
          {RevisionOf(parsed), RecordsIn(parsed.at("responses").at(i).at("response_range"))});
    }
    return ranges;
  });
}

std::string HeadsRequest(const std::vector<std::pair<std::string, MetaStore::Revision>>& reads) {
  json gets = json::array();
  for (const auto& [key, at] : reads) {
    const json range = {{"key", ToBase64(key)},
                        {"revision", std::to_string(at)},
                        {"keys_only", true},
                        // Or etcd 3.7 answers from its index, and not from the record.
                        {"sort_target", "VALUE"},
                        {"serializable", true}};
    gets.push_back({{"request_range", range}});
  }
  return json{{"success", gets}}.dump();
}

std::vector<Head> ParseHeads(size_t count, BytesView response) {
  return Parse(response, [count](const json& parsed) {
    std::vector<Head> heads(count);
    for (size_t i = 0; i < count; ++i) {
      for (const json& pair : List(parsed.at("responses").at(i).at("response_range"), "kvs")) {
        heads[i] = {Number(pair, "mod_revision"), Number(pair, "version")};
      }
    }
    return heads;
  });
}

std::string WatchRequest(const std::string& prefix, MetaStore::Revision since) {
  json create = KeysUnder(prefix);
  create["start_revision"] = std::to_string(since + 1);
  create["progress_notify"] = true;
  create["filters"] = json::array({"NODELETE"});
  return json{{"create_request", create}}.dump();
}

WatchMessage ParseWatchMessage(BytesView line) {
  using Kind = WatchMessage::Kind;
  return Parse(line, [line](const json& parsed) -> WatchMessage {
    if (!parsed.contains("result")) Fail(Fault::kUnreachable, "{}", ParseErrorText(line));
    const json& result = parsed["result"];
    if (Number(result, "compact_revision") != 0) return {Kind::kCompacted};
    if (result.value("canceled", false)) {
      Fail(Fault::kUnreachable, "it cancelled the watch: {}", result.value("cancel_reason", ""));
    }
    if (result.value("created", false)) return {Kind::kCreated, RevisionOf(result)};
    WatchMessage message{Kind::kProgress, RevisionOf(result)};
    for (const json& event : List(result, "events")) {
      message.kind = Kind::kEvents;
      message.records.push_back(ToRecord(event.at("kv")));
    }
    return message;
  });
}

std::set<std::string> ParseAlarms(BytesView response) {
  return Parse(response, [](const json& parsed) {
    std::set<std::string> alarms;
    for (const json& alarm : List(parsed, "alarms")) {
      alarms.insert(alarm.at("alarm").get<std::string>());
    }
    return alarms;
  });
}

std::string ParseOwnClientUrls(BytesView response) {
  return Parse(response, [](const json& parsed) {
    for (const json& member : List(parsed, "members")) {
      if (member.at("ID") == parsed.at("header").at("member_id")) {
        return member.at("clientURLs").dump();
      }
    }
    throw std::invalid_argument("it is not among its members");
  });
}

std::string ParseErrorText(BytesView response) {
  const json parsed = json::parse(response, nullptr, /*allow_exceptions=*/false);
  for (const auto& place : {"/message"_json_pointer, "/error/message"_json_pointer}) {
    if (parsed.contains(place) && parsed[place].is_string()) return parsed[place];
  }
  constexpr size_t kLongestText = 200;
  return std::string(response.substr(0, kLongestText));
}

}  // namespace harbor::etcd_json
