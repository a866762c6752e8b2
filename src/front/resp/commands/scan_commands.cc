#include <algorithm>
#include <boost/algorithm/hex.hpp>
#include <charconv>

#include "cluster/members/placement/planning.h"
#include "core/base/checksum.h"
#include "core/base/slots.h"
#include "front/resp/commands/collection_calls.h"
#include "front/resp/commands/set_anchor.h"
#include "front/resp/session/client.h"

namespace harbor::resp {
namespace {

using Type = Transaction::Type;

// One page looks at no more than this, whatever COUNT says.
constexpr size_t kMaxPageItems = 10000;
constexpr size_t kMaxPageBytes = kMiB;
// Redis returns a collection of this size in one page, and programs come to rely on it.
constexpr size_t kSmallHashFields = 128;
constexpr size_t kSmallSetMembers = 512;

struct ScanOptions {
  size_t count = 10;
  Bytes pattern = "*";
  std::optional<std::string> type;
  bool values = true;
};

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

// Says when a page has looked at enough.
class PageMeter {
 public:
  explicit PageMeter(size_t count) : items_left_(count) {}

  // Counts an item in, unless the page is full.
  bool Admit(size_t bytes) {
    if (items_left_ == 0 || bytes_ >= kMaxPageBytes) return false;
    --items_left_;
    bytes_ += bytes;
    return true;
  }

 private:
  size_t items_left_;
  size_t bytes_ = 0;
};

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
        call.cursors.Save({place.subject, 0, *next, place.is_second_try}, was_given ? 0 : cursor,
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

// If neither this node nor the cursor's anchor knows the place, the scan starts again. It does so
// only once, or it might never end.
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
  if (!from && Cursors::IsOfSecondTry(cursor)) Cursors::RejectUnknown();
  place.from = from.value_or("");
  place.is_second_try = from ? Cursors::IsOfSecondTry(cursor) : cursor != 0;
  ReplyMembers(call, MemberKind::kSetMember, options, 0, place, &set);
}

// A page of one log's keys. Strings and collections go forward together: one after the other would
// miss a key that changes type in between.
class KeyPage final : public Job {
 public:
  KeyPage(ScanOptions options, Bytes from) : options_(std::move(options)), from_(std::move(from)) {}

  bool brief() const override { return true; }
  void Run(Transaction& transaction) override {
    keys.clear();
    next.reset();
    for (const Type type : {Type::kString, Type::kHash}) {
      if (options_.type && (options_.type == "string") != (type == Type::kString)) continue;
      PageMeter meter(options_.count);
      const auto visit = [&](BytesView key, Type found) {
        if ((next && key >= *next) || !meter.Admit(key.size())) return false;
        if (options_.type && options_.type != TypeName(found)) return true;
        if (GlobMatches(options_.pattern, key)) keys.emplace_back(key);
        return true;
      };
      const std::optional<Bytes> rest = transaction.ScanKeys(type, from_, visit);
      if (rest && (!next || *rest < *next)) next = rest;
    }
    if (next) std::erase_if(keys, [&](const Bytes& key) { return key >= *next; });
  }

  std::vector<Bytes> keys;
  std::optional<Bytes> next;

 private:
  const ScanOptions options_;
  const Bytes from_;
};

Task<> RunRead(std::shared_ptr<ServedLog> log, std::shared_ptr<Job> job) {
  co_await log->Read(std::move(job)).Get();
}

Task<std::shared_ptr<KeyPage>> ReadPage(Client& client, uint16_t slot, const ScanOptions& options,
                                        const Bytes& from) {
  std::shared_ptr<KeyPage> page;
  co_await client.ShowLog(slot, [&](auto served) {
    page = std::make_shared<KeyPage>(options, from);
    return RunRead(served, page);
  });
  co_return page;
}

std::vector<uint32_t> ShownLogs(const Node& node) {
  const Member* self = node.view().Find(node.router.self());
  std::vector<uint32_t> logs;
  for (uint32_t log = 0; log < node.view().settings.logs; ++log) {
    if (ShownOwner(node.view(), node.router.self(), LogId{log}) == self) logs.push_back(log);
  }
  return logs;
}

[[noreturn]] void RejectMovedLogs() {
  Reject("ERR invalid cursor: this node's slots have changed; start again from 0 on every node");
}

bool LogsStay(Client& client) {
  const Node& node = client.node;
  // A node that has just started gets logs once it is marked up.
  const Member* self = node.view().Find(node.router.self());
  const bool joined = self != nullptr && self->up && !self->stopping;
  // The client may have read the slot map before a log left. No later map lists a node with none.
  const std::optional<Instant> loss = node.last_loss();
  const Instant told_at = std::exchange(client.knows_moves_at, Now());
  const bool just_lost =
      loss && (Now() < *loss + Node::kStaleMapTime || told_at < *loss || node.own_logs().empty());
  // One that is warming up has no moves planned yet.
  const bool any_warming = std::ranges::any_of(node.view().members, [](const auto& member) {
    return member.second.TakesWork() && member.second.warming;
  });
  return joined && !just_lost && !any_warming && PlanMoves(node.view(), /*balance=*/true).empty();
}

// If the pattern begins with plain text that has a hash tag, all of its keys have that slot.
std::optional<uint16_t> OnlySlotOf(BytesView pattern) {
  const BytesView text = pattern.substr(0, pattern.find_first_of("*?[\\"));
  const size_t open = text.find('{');
  const size_t close = text.find('}', open);
  if (close == BytesView::npos || close == open + 1) return std::nullopt;
  return SlotOf(text);
}

// What a scan's starts on all nodes have in common. Nothing if this node has all of its keys.
std::optional<uint64_t> NameOfScan(const Client& client, const ScanOptions& options) {
  const std::optional<uint16_t> slot = OnlySlotOf(options.pattern);
  if (slot && client.node.Owns(client.node.LogOf(*slot))) return std::nullopt;
  return client.Sender() ^
         Crc32c(fmt::format("{} {} {}", options.count, options.type.value_or(""), options.pattern));
}

// A log could go from a node that the client has yet to scan to one that it has finished. The error
// is none that libraries retry, since they would go on with this node alone.
void RequireNoMove(Client& client, std::optional<uint64_t> starting, MapReaders::Verdict map) {
  bool may_miss = !LogsStay(client) || map != MapReaders::Verdict::kSound;
  if (starting) {
    may_miss |= client.node.begun_scans.MayBeOvertaken(*starting);
    client.node.begun_scans.NoteStart(*starting, may_miss);
  }
  if (!may_miss) return;
  if (map == MapReaders::Verdict::kLacksOwner) {
    Reject(
        "ERR logs are moving to a node that your slot map lacks; read the map again, as with "
        "CLUSTER "
        "SLOTS, and start from 0 on every node");
  }
  Reject(
      "ERR logs are moving between nodes, so SCAN could miss keys; start again from 0 on every "
      "node, or use HARBOR.SCAN");
}

Task<> Scan(Client& client, Args args, Reply& reply) {
  Node& node = client.node;
  Cursors& cursors = node.jobs->cursors;
  const uint64_t cursor = CursorArg(args[1]);
  const ScanOptions options = ParseOptions(args.subspan(2), Type::kNone);
  const auto starting = cursor == 0 ? NameOfScan(client, options) : std::nullopt;
  auto map = MapReaders::Verdict::kSound;
  if (starting) {
    map = co_await node.map_readers.Judge(client.Sender(), node.begun_scans.knows_past());
    co_await node.begun_scans.Count(*starting);
  }
  const std::vector<uint32_t> logs = ShownLogs(node);
  const Bytes subject = fmt::format("logs {}", fmt::join(logs, " "));
  Cursors::Place place = cursor == 0 ? Cursors::Place{subject} : cursors.Load(cursor);
  if (place.subject != subject) RejectMovedLogs();
  if (client.BelongsElsewhere()) {
    Reject("ERR this node is not the primary's; read the slot map, and start SCAN again from 0");
  }
  RequireNoMove(client, starting, map);

  std::vector<Bytes> keys;
  // Goes on to further logs until the page is full, so that a small node is scanned in one call.
  while (place.part < logs.size() && keys.size() < options.count) {
    const LogId log{logs[place.part]};
    std::shared_ptr<KeyPage> page;
    try {
      const uint16_t slot = FirstSlot(Raw(log), node.view().settings.logs);
      page = co_await ReadPage(client, slot, options, place.from);
    } catch (const Rejection&) {
      // A client that followed MOVED would take another node's keys for this one's.
      if (client.RouteOf(log).elsewhere) RejectMovedLogs();
      throw;
    }
    std::ranges::move(page->keys, std::back_inserter(keys));
    place.from = page->next.value_or("");
    if (page->next) break;
    ++place.part;
  }
  ReplyPage(reply, place.part == logs.size() ? 0 : cursors.Save(place, cursor), keys);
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
    std::shared_ptr<KeyCount> count;
    try {
      co_await client.ShowLog(FirstSlot(log, client.node.view().settings.logs), [&](auto served) {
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
  if (log == node.view().settings.logs) return "0";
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
  const auto page = co_await ReadPage(client, slot, options, from);
  const uint32_t next_log = Raw(node.LogOf(slot)) + (page->next ? 0 : 1);
  ReplyPage(reply, ClusterCursor(node, next_log, page->next.value_or("")), page->keys);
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
