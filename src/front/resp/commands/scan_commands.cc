#include <algorithm>
#include <boost/algorithm/hex.hpp>
#include <charconv>

#include "core/base/slots.h"
#include "front/resp/commands/collection_calls.h"
#include "front/resp/commands/set_anchor.h"
#include "front/resp/session/client.h"

namespace harbor::resp {
namespace {

using Type = Transaction::Type;

// One page looks at no more than this, whatever COUNT says.
constexpr size_t kMaxPageItems = 10000;
// Redis returns a collection of this size in one page, and programs come to rely on it.
constexpr size_t kSmallHashFields = 128;
constexpr size_t kSmallSetMembers = 512;

uint64_t CursorArg(BytesView text) {
  uint64_t cursor = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), cursor);
  if (error != std::errc() || end != text.end()) Reject("ERR invalid cursor");
  return cursor;
}

// `scanned` is kNone for a scan of keys.
ScanOptions ParseOptions(Args words, Type scanned) {
  ScanOptions options;
  for (size_t taken = 0; !words.empty(); words = words.subspan(taken)) {
    taken = Is(words[0], "novalues") ? 1 : 2;
    if (taken == 1) {
      if (scanned != Type::kHash) Reject("ERR NOVALUES option can only be used in HSCAN");
      options.values = false;
      continue;
    }
    if (words.size() < 2) RejectSyntax();
    if (Is(words[0], "count")) {
      const int64_t count = IntegerArg(words[1]);
      if (count < 1) RejectSyntax();
      options.count = std::min<size_t>(count, kMaxPageItems);
    } else if (Is(words[0], "match")) {
      options.pattern = PatternArg(words[1]);
    } else if (scanned == Type::kNone && Is(words[0], "type")) {
      options.type = Lower(Quotable(words[1]));
    } else {
      RejectSyntax();
    }
  }
  return options;
}

template <class Cursor>
void ReplyPage(Reply& reply, const Cursor& cursor, const std::vector<Bytes>& items) {
  reply.Array(2);
  reply.Bulk(fmt::to_string(cursor));
  reply.Array(items.size());
  for (const Bytes& item : items) {
    reply.Bulk(item);
  }
}

// At worst, the whole pattern is tried at each byte of the name.
bool MatchesCounted(Transaction& data, BytesView pattern, BytesView name) {
  data.CountWork(pattern.size() * name.size());
  return GlobMatches(pattern, name);
}

// Members go in the order of their names, which no write or promotion can change.
void ReplyMembers(const Call& call, MemberKind kind, const ScanOptions& options, uint64_t cursor,
                  const Cursors::Place& place, const MemberSet* set = nullptr) {
  PageMeter meter(options.count);
  std::vector<Bytes> items;
  const auto visit = [&](BytesView name, BytesView value) {
    if (!meter.Admit(name.size() + value.size())) return false;
    if (!MatchesCounted(call.data, options.pattern, name)) return true;
    items.emplace_back(name);
    if (kind == MemberKind::kScore) items.push_back(ScoreText(DecodeScore(value)));
    if (kind == MemberKind::kField && options.values) items.emplace_back(value);
    return true;
  };
  const std::optional<Bytes> next = call.data.ScanMemberPage(call.args[1], kind, place.from, visit);
  // A script may be run again, so the cursor that it was given must outlive those that follow.
  const bool was_given = call.last_cursor != nullptr && *call.last_cursor != cursor;
  uint64_t following = 0;
  if (next) {
    following =
        call.cursors.Save({place.subject, {}, *next}, was_given ? 0 : cursor,
                          set != nullptr ? AnchorOf(*set, call.args[1], *next) : std::nullopt);
  }
  if (call.last_cursor != nullptr) *call.last_cursor = following;
  ReplyPage(call.reply, following, items);
}

Cursors::Place StartOf(Type type, BytesView key) {
  return {fmt::format("{} {}", TypeName(type), key)};
}

template <Type kType, MemberKind kMember>
void ScanByName(const Call& call) {
  const uint64_t cursor = CursorArg(call.args[2]);
  const uint64_t size = call.Get(call.args[1], kType).field_count;
  if (size == 0) return ReplyPage(call.reply, 0, {});
  ScanOptions options = ParseOptions(call.args.subspan(3), kType);
  if (size <= kSmallHashFields) options.count = kSmallHashFields;
  const Cursors::Place start = StartOf(kType, call.args[1]);
  const Cursors::Place place = cursor == 0 ? start : call.cursors.Load(cursor);
  if (place.subject != start.subject) Reject("ERR invalid cursor: it is not for this key");
  ReplyMembers(call, kMember, options, cursor, place);
}

// Nothing if the set does not fit one page. Unlike a scan by name, it meets no removed member.
std::optional<std::vector<Bytes>> WholeSmallSet(Transaction& data, const MemberSet& set,
                                                BytesView pattern) {
  if (set.size() > kSmallSetMembers) return std::nullopt;
  PageMeter meter(kSmallSetMembers);
  std::vector<Bytes> items;
  bool fits = true;
  set.Visit([&](BytesView member) {
    if (MatchesCounted(data, pattern, member)) items.emplace_back(member);
    return fits = meter.Admit(member.size());
  });
  return fits ? std::optional(std::move(items)) : std::nullopt;
}

// If neither this node nor the cursor's anchor knows the place, the scan starts again.
void SScan(const Call& call) {
  const uint64_t cursor = CursorArg(call.args[2]);
  const auto set = Open<MemberSet>(call);
  if (!set.exists()) return ReplyPage(call.reply, 0, {});
  const ScanOptions options = ParseOptions(call.args.subspan(3), Type::kSet);
  if (const auto whole = WholeSmallSet(call.data, set, options.pattern))
    return ReplyPage(call.reply, 0, *whole);
  Cursors::Place place = StartOf(Type::kSet, call.args[1]);
  if (const auto known = call.cursors.Find(cursor); known && known->subject == place.subject) {
    return ReplyMembers(call, MemberKind::kSetMember, options, cursor, *known, &set);
  }
  const std::optional<uint64_t> anchor = Cursors::AnchorIn(cursor);
  const auto from = anchor ? MemberAtAnchor(set, call.args[1], *anchor) : std::nullopt;
  // It would start again at each change of node, and so might never end.
  if (!from && cursor != 0 && set.size() > kMostAnchoredMembers) Cursors::RejectUnknown();
  place.from = from.value_or("");
  ReplyMembers(call, MemberKind::kSetMember, options, 0, place, &set);
}

Task<> RunRead(std::shared_ptr<ServedLog> log, std::shared_ptr<Job> job) {
  co_await log->Read(std::move(job)).Get();
}

Task<KeyPage> ReadPage(Client& client, uint16_t slot, const ScanOptions& options,
                       const Bytes& from) {
  KeyPage page;
  co_await client.ShowLog(slot, [&](auto log) { return ReadKeyPage(log, options, from, page); });
  co_return page;
}

std::vector<uint32_t> ShownLogs(const Node& node) {
  const Member* self = node.view().Find(node.router.self());
  std::vector<uint32_t> logs;
  for (uint32_t log = 0; log < node.view().log_count(); ++log) {
    if (ShownOwner(node.view(), node.router.self(), LogId{log}) == self) logs.push_back(log);
  }
  return logs;
}

void RequireOwnSite(const Client& client) {
  if (!client.BelongsElsewhere()) return;
  Reject("ERR this node is not the primary's; read the slot map, and start SCAN again from 0");
}

// Those that any slot map of the last hour may have led the client to expect here, last first.
Task<std::vector<LogId>> LogsToScan(const Node& node) {
  if (!node.scan_help.shown_here) Reject("CLUSTERDOWN this node is starting");
  auto shown = co_await Try(node.scan_help.shown_here());
  if (!shown.ok()) Reject("CLUSTERDOWN {}", shown.error().what());
  std::vector<LogId> logs;
  for (uint32_t log = shown->size(); log-- > 0;) {
    const Truth was_here = (*shown)[log];
    if (was_here == Truth::kUnknown && node.view().settings.level < FormatLevel::kContinuity) {
      Reject(
          "ERR logs may have left this node within the hour, so SCAN could miss keys; use "
          "HARBOR.SCAN until 'harbor upgrade finalize'");
    }
    if (was_here != Truth::kNo) logs.push_back(LogId{log});
  }
  co_return logs;
}

GetKeyPage PageRequestOf(const Client& client, LogId log, const ScanOptions& options,
                         const Bytes& from) {
  GetKeyPage request{log, options, from, client.service().confirms, client.follows};
  if (client.may_be_alone) request.may_be_alone = true;
  return request;
}

// Nothing if the log has left that node, or the node is out of reach.
Task<std::optional<KeyPage>> AskOwner(const Node& node, GetKeyPage request) {
  const LogId log = request.log;
  const NodeId owner = node.view().OwnerOf(log).node;
  Gather<KeyPage> call;
  call.Add(0, node.scan_help.ask_owner(owner, std::move(request)));
  while (node.view().OwnerOf(log).node == owner) {
    auto answer = co_await call.Next(Now() + Node::kRetryPause);
    if (!answer) continue;
    for (const Fault passing : {Fault::kNotOwner, Fault::kUnknownOutcome, Fault::kReadOnly,
                                Fault::kUnreachable, Fault::kTimeout}) {
      if (answer->result.Is(passing)) co_return std::nullopt;
    }
    if (!answer->result->error.empty()) throw Rejection(answer->result->error);
    co_return std::move(*answer->result);
  }
  co_return std::nullopt;
}

// It never redirects, since a client would take that node's keys for this one's.
Task<KeyPage> ReadPageAtAnyOwner(Client& client, LogId log, const ScanOptions& options,
                                 const Bytes& from) {
  Node& node = client.node;
  Instant give_up = kNever;
  while (true) {
    RequireOwnSite(client);
    if (client.RouteOf(log).elsewhere == nullptr) {
      try {
        const auto slot = node.view().log_map().FirstSlotOf(log);
        if (!slot) co_return KeyPage{};
        co_return co_await ReadPage(client, *slot, options, from);
      } catch (const Rejection& rejection) {
        if (!rejection.redirects() && client.RouteOf(log).elsewhere == nullptr) throw;
      }
    } else if (auto page = co_await AskOwner(node, PageRequestOf(client, log, options, from))) {
      co_return std::move(*page);
    }
    give_up = std::min(give_up, node.EndOfHold(log, client.follows));
    if (Now() >= give_up) throw Rejection(node.NoOwner(log, client.follows));
    co_await node.router.changed().WaitFor(Node::kRetryPause);
  }
}

// The first call fixes the logs, and the scan follows them wherever they go.
Task<> Scan(Client& client, Args args, Reply& reply) {
  Cursors& cursors = client.node.jobs->cursors;
  const uint64_t cursor = CursorArg(args[1]);
  const ScanOptions options = ParseOptions(args.subspan(2), Type::kNone);
  Cursors::Place place = cursor == 0 ? Cursors::Place{} : cursors.Load(cursor);
  if (!place.subject.empty()) Reject("ERR invalid cursor: it is not for SCAN");
  RequireOwnSite(client);
  if (cursor == 0) place.logs = co_await LogsToScan(client.node);

  std::vector<Bytes> keys;
  // Goes on to further logs until the page is full, so that a small node is scanned in one call.
  while (!place.logs.empty() && keys.size() < options.count) {
    KeyPage page = co_await ReadPageAtAnyOwner(client, place.logs.back(), options, place.from);
    std::ranges::move(page.keys, std::back_inserter(keys));
    place.from = page.next.value_or("");
    if (page.next) break;
    place.logs.pop_back();
  }
  ReplyPage(reply, place.logs.empty() ? 0 : cursors.Save(place, cursor), keys);
}

// Exact if the log's strings fit one page, and so do its collections.
class KeyCount final : public Job {
 public:
  bool brief() const override { return true; }
  void Run(Transaction& transaction) override {
    keys = 0;
    for (const Type type : {Type::kString, Type::kHash}) {
      uint64_t seen = 0;
      const bool more =
          transaction.ScanKeys(type, "", [&](BytesView, Type) { return ++seen > 0; }).has_value();
      keys += more ? std::max(seen, transaction.EstimateKeys(type)) : seen;
    }
  }

  uint64_t keys = 0;
};

Task<> DbSize(Client& client, Args /*args*/, Reply& reply) {
  const auto require_own_site = [&] {
    if (client.BelongsElsewhere()) Reject("ERR this node is not the primary's; read the slot map");
  };
  require_own_site();
  uint64_t keys = 0;
  for (const uint32_t log : ShownLogs(client.node)) {
    const auto slot = client.node.view().log_map().FirstSlotOf(LogId{log});
    if (!slot) continue;
    std::shared_ptr<KeyCount> count;
    try {
      co_await client.ShowLog(*slot, [&](auto served) {
        return RunRead(served, count = std::make_shared<KeyCount>());
      });
      keys += count->keys;
    } catch (const Rejection& rejection) {
      if (!rejection.redirects()) throw;
      // A fellow node counts the log in its place, but another site's is not asked.
      require_own_site();
    }
  }
  reply.Integer(keys);
}

// A cursor of HARBOR.SCAN is "{tag}from": a hash tag that leads clients to a log's owner as a key
// would, and in hex the first key of the page. So no node has anything to remember.
Bytes ClusterCursor(const Node& node, uint32_t log, const Bytes& from) {
  const LogMap logs = node.view().log_map();
  while (log < logs.size() && !logs.FirstSlotOf(LogId{log})) {
    ++log;
  }
  if (log == logs.size()) return "0";
  uint32_t tag = 0;
  while (node.LogOf(SlotOf(fmt::to_string(tag))) != LogId{log}) {
    ++tag;
  }
  return fmt::format("{{{}}}{}", tag, boost::algorithm::hex_lower(from));
}

Bytes FirstKeyOf(BytesView cursor) {
  const size_t tag_end = cursor.find_first_not_of("0123456789", 1);
  const bool tagged =
      cursor.starts_with('{') && tag_end > 1 && tag_end < cursor.size() && cursor[tag_end] == '}';
  if (!tagged) Reject("ERR invalid cursor");
  try {
    return boost::algorithm::unhex(Bytes(cursor.substr(tag_end + 1)));
  } catch (const boost::algorithm::hex_decode_error&) {
    Reject("ERR invalid cursor");
  }
}

Task<> ScanCluster(Client& client, Args args, Reply& reply) {
  const Node& node = client.node;
  const ScanOptions options = ParseOptions(args.subspan(2), Type::kNone);
  if (args[1] == "0") co_return ReplyPage(reply, ClusterCursor(node, 0, ""), {});
  const Bytes from = FirstKeyOf(args[1]);
  const uint16_t slot = SlotOf(args[1]);
  const KeyPage page = co_await ReadPage(client, slot, options, from);
  const uint32_t next_log = Raw(node.LogOf(slot)) + (page.next ? 0 : 1);
  ReplyPage(reply, ClusterCursor(node, next_log, page.next.value_or("")), page.keys);
}

}  // namespace

Commands ScanCommands() {
  return {
      {"hscan", "key cursor [MATCH pattern] [COUNT count] [NOVALUES]", -3, Access::kReadOnly,
       kOneKey, ScanByName<Type::kHash, MemberKind::kField>},
      {"sscan", "key cursor [MATCH pattern] [COUNT count]", -3, Access::kReadOnly, kOneKey, SScan},
      {"zscan", "key cursor [MATCH pattern] [COUNT count]", -3, Access::kReadOnly, kOneKey,
       ScanByName<Type::kSortedSet, MemberKind::kScore>},
      Alone("dbsize", "", 1, Access::kReadOnly, DbSize),
      Alone("scan", "cursor [MATCH pattern] [COUNT count] [TYPE type]", -2, Access::kReadOnly,
            Scan),
      Alone("harbor.scan", "cursor [MATCH pattern] [COUNT count] [TYPE type]", -2,
            Access::kReadOnly, ScanCluster, kOneKey),
  };
}

}  // namespace harbor::resp
