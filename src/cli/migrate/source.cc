#include "cli/migrate/source.h"

#include <fmt/ranges.h>

#include <sstream>

#include "cli/load/clock.h"
#include "core/base/slots.h"
#include "log/state/gaps.h"

namespace harbor::migrate {
namespace {

using Info = std::map<std::string, std::string>;

int64_t MonotonicMs() { return load::Now().time_since_epoch() / 1ms; }
int64_t NumberAt(const std::string& text, size_t at = 0) {
  return std::strtoll(text.c_str() + at, nullptr, 10);
}

Info ParseInfo(const std::string& text) {
  Info info;
  std::istringstream lines(text);
  for (std::string line; getline(lines >> std::ws, line, '\r');) {
    const size_t colon = line.find(':');
    if (colon != std::string::npos) info[line.substr(0, colon)] = line.substr(colon + 1);
  }
  return info;
}

void RequireImportable(const std::string& server, Info& info, bool only_this_database) {
  if (NumberAt(info["redis_version"]) < 7) {
    Fail(Fault::kRefused, "{} has version {:?}, and an import needs Redis 7.0 or later", server,
         info["redis_version"]);
  }
  const std::string& role = info["harbor_role"];
  if (info["role"] != "master" || role == "standby" || role == "deposed") {
    Fail(Fault::kRefused,
         "{} is a replica or a standby, which may lack writes; import from its primary", server);
  }
  for (const auto& [name, value] : info) {
    if (only_this_database || name == "db0" || !name.starts_with("db") ||
        !value.starts_with("keys="))
      continue;
    Fail(Fault::kRefused,
         "{} has keys in database {}, and Harbor has only one; choose one, as in --from "
         "redis://HOST:PORT/0",
         server, NumberAt(name, 2));
  }
}

}  // namespace

bool MayPass(const load::Reply& reply) {
  static constexpr BytesView kWords[] = {"MOVED",   "ASK",  "TRYAGAIN",   "CLUSTERDOWN",
                                         "LOADING", "BUSY", "MASTERDOWN", "UNCONFIRMED"};
  return reply.IsError() &&
         std::ranges::count(kWords, reply.text.substr(0, reply.text.find(' '))) > 0;
}

load::Reply Demand(load::Client& client, const std::string& server, const load::Command& command) {
  load::Reply reply = client.Call(server, command, kSourcePatience);
  if (!reply.IsError()) return reply;
  Fail(MayPass(reply) ? Fault::kUnavailable : Fault::kRefused, "{} answered {} with {}", server,
       fmt::join(command, " "), reply.Describe());
}

Source::Source(SourceOptions options, std::function<WallMs()> target_date)
    : options_(std::move(options)),
      target_date_(std::move(target_date)),
      router_(options_.servers, options_.credentials),
      client_(options_.credentials),
      target_offset_ms_(OffsetOf(target_date_)) {
  uint32_t slots = 0;
  for (const load::SlotRange& range : router_.logs()) {
    const std::string server = router_.Owner(is_harbor() ? 0 : range.first);
    if (surveys_.contains(server)) continue;
    shards_.push_back(server);
    slots += (surveys_[server] = Examine(server)).slots;
    const load::Reply known = Demand(client_, server, {"COMMAND", "INFO", "HPEXPIRETIME"});
    has_field_deadlines_ = has_field_deadlines_ || !known.At(0).items.empty();
  }
  if (slots != kSlots)
    Fail(Fault::kUnavailable, "the source's servers have {} slots in place of {}", slots, kSlots);
}

int64_t Source::SkewOf(BytesView key) const {
  const int64_t skew_ms =
      surveys_.at(shards_.size() == 1 ? shards_[0] : router_.Owner(SlotOf(key))).skew_ms;
  return std::abs(skew_ms) > kDateSlackMs ? skew_ms : 0;
}

WallMs Source::TargetDate() const { return MonotonicMs() + target_offset_ms_; }

void Source::RequireUnchanged() {
  target_offset_ms_ = OffsetOf(target_date_);
  for (const auto& [server, before] : surveys_) {
    const Survey now = Examine(is_harbor() ? router_.Owner(0) : server);
    if (now.identity != before.identity) {
      Fail(Fault::kUnavailable, "{} has restarted, or has other slots or databases", server);
    }
    if (std::abs(now.skew_ms - before.skew_ms) > kDateSlackMs) {
      Fail(Fault::kUnavailable, "the clock of {} has jumped, or this cluster's has", server);
    }
  }
}

Source::Survey Source::Examine(const std::string& server) {
  Info info = ParseInfo(Demand(client_, server, {"INFO", "all"}).text);
  // Tracking does not report SWAPDB.
  Survey survey{info["run_id"] + info["cmdstat_swapdb"] + info["harbor_cluster"], kSlots};
  if (info["cluster_enabled"] == "1" && !is_harbor()) ExamineSlots(server, survey);
  RequireImportable(server, info, options_.only_this_database);
  const auto read_clock = [&] {
    const load::Reply time = Demand(client_, server, {"TIME"});
    return NumberAt(time.At(0).text) * 1000 + NumberAt(time.At(1).text) / 1000;
  };
  survey.skew_ms = OffsetOf(read_clock) - target_offset_ms_;
  return survey;
}

// A line is "ID ADDRESS FLAGS PRIMARY PING PONG EPOCH LINK SLOTS...".
void Source::ExamineSlots(const std::string& server, Survey& survey) {
  const std::string nodes = Demand(client_, server, {"CLUSTER", "NODES"}).text;
  const size_t start = nodes.find("myself,master");
  if (start == std::string::npos) Fail(Fault::kUnavailable, "{} has failed over", server);
  std::istringstream words(nodes.substr(start, nodes.find('\n', start) - start));
  std::string word;
  std::string epoch;
  words >> word >> word >> word >> word >> epoch >> word;
  survey.identity += " " + epoch;
  survey.slots = 0;
  while (words >> word) {
    if (word.starts_with('[')) Fail(Fault::kUnavailable, "{} is moving a slot", server);
    const size_t dash = word.find('-');
    survey.slots += dash == std::string::npos ? 1 : NumberAt(word, dash + 1) - NumberAt(word) + 1;
    survey.identity += " " + word;
  }
}

// A slow answer says little about when the clock was read.
int64_t Source::OffsetOf(const std::function<WallMs()>& read_clock) {
  constexpr int kTries = 10;
  for (int i = 0; i < kTries; ++i) {
    const int64_t asked_ms = MonotonicMs();
    const WallMs clock_ms = read_clock();
    const int64_t took_ms = MonotonicMs() - asked_ms;
    if (took_ms < kDateSlackMs / 2) return clock_ms - asked_ms - took_ms / 2;
  }
  Fail(Fault::kUnavailable, "answers take too long to compare the clocks");
}

}  // namespace harbor::migrate
