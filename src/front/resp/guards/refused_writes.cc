#include "front/resp/guards/refused_writes.h"

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/container_hash/hash.hpp>

#include "front/resp/scripting/script_api.h"

namespace harbor::resp {
namespace {

constexpr size_t kMostWrites = 256;
// Stands for a log's other ones, for which no retry makes up.
constexpr size_t kAnyOtherWrite = 0;

// A script is the same whether it is named by its text or by its digest.
size_t Fingerprint(const Command& command, Args all) {
  size_t hash = std::hash<BytesView>()(command.name);
  Args args = all.subspan(1);
  if (command.name == "eval") {
    const bool by_sha = NamesScriptBySha(all);
    boost::hash_combine(hash, by_sha ? boost::to_lower_copy(Bytes(args[0])) : Sha1Hex(args[0]));
    args = args.subspan(1);
  }
  boost::hash_range(hash, args.begin(), args.end());
  return hash;
}

}  // namespace

RefusedWrites::Fate RefusedWrites::FateOf(std::string_view error) {
  const std::string_view code = error.substr(0, error.find(' '));
  if (code == "MOVED") return Fate::kRedirected;
  if (code == "NOSCRIPT") return Fate::kUnknownScript;
  return code == "CLUSTERDOWN" || code == "READONLY" ? Fate::kRefused : Fate::kRan;
}

void RefusedWrites::Note(LogId log, const Command& command, Args args, Fate fate) {
  if (!command.writes() && !command.writes_on_primary) return;
  if (observer_) command.ForEachKey(args, [&](BytesView name) { observer_(log, name, fate); });
  std::pair key(log, Fingerprint(command, args));
  if (const auto tried = writes_.find(key);
      fate != Fate::kUnknownScript && tried != writes_.end() && tried->second.before_pause > 0) {
    --tried->second.before_pause;
    if (--tried->second.count == 0) writes_.erase(tried);
  }
  if (fate == Fate::kRan) return;
  const bool has_room = writes_.size() < kMostWrites || writes_.contains(key);
  if (fate == Fate::kRefused || !has_room) key.second = kAnyOtherWrite;
  Alike& alike = writes_[key];
  alike = {alike.count + 1, alike.before_pause, std::max(alike.worst, fate)};
  all_sent_ = false;
}

void RefusedWrites::Note(LogId log, const RequestList& list, const RequestList::Request& request,
                         Fate fate) {
  if (request.multi) return Note(log, request.multi->commands, fate);
  if (request.command == nullptr) return;
  std::vector<BytesView> scratch;
  Note(log, *request.command, list.ArgsOf(request, scratch), fate);
}

void RefusedWrites::Note(LogId log, const RequestList& list, Fate fate) {
  for (const RequestList::Request& request : list.requests()) {
    Note(log, list, request, fate);
  }
}

void RefusedWrites::NoteReplies(uint64_t expected, uint64_t sent) {
  if (std::exchange(all_sent_, true)) return;
  for (auto& [key, alike] : writes_) {
    if (alike.sent_at) continue;
    if (!alike.reply_end) alike.reply_end = expected;
    if (sent >= *alike.reply_end) alike.sent_at = listened();
    all_sent_ &= alike.sent_at.has_value();
  }
}

void RefusedWrites::NotePause() {
  std::erase_if(writes_, [this](const auto& one) { return one.second.ForgottenBy(listened()); });
  for (auto& [key, alike] : writes_) {
    alike.before_pause = alike.count;
  }
}

void RefusedWrites::SetListening(bool listening) {
  if (listening == listening_since_.has_value()) return;
  listened_ = listened();
  listening_since_ = listening ? std::optional(Now()) : std::nullopt;
}

Duration RefusedWrites::listened() const {
  return listening_since_ ? listened_ + (Now() - *listening_since_) : listened_;
}

RefusedWrites::Earlier RefusedWrites::Before(Duration wait_arrived,
                                             std::optional<LogId> log) const {
  Earlier earlier;
  for (const auto& [key, alike] : writes_) {
    if (key.first != log.value_or(key.first) || alike.ForgottenBy(wait_arrived)) continue;
    const bool had_left = alike.sent_at && *alike.sent_at < wait_arrived;
    earlier.worst = std::max(earlier.worst, had_left ? alike.worst : Fate::kRefused);
    if (!had_left) continue;
    earlier.remembered_for =
        std::max(earlier.remembered_for, *alike.sent_at + kMemory - wait_arrived);
  }
  return earlier;
}

}  // namespace harbor::resp
