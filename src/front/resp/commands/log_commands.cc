// Commands about logs and their peers: WAIT, WAITAOF and HARBOR.*.

#include <algorithm>
#include <charconv>

#include "core/base/slots.h"
#include "front/resp/session/entry_name.h"
#include "front/resp/session/log_page.h"
#include "front/resp/session/peer_wait.h"
#include "log/format/recent_commits.h"

namespace harbor::resp {
namespace {

using Log = std::shared_ptr<ServedLog>;

// Longer timeouts are for ever, which keeps the arithmetic from overflowing.
constexpr std::chrono::milliseconds kLongestTimeout = 100 * 365 * 24h;

// A timeout of 0 is for ever.
Instant DeadlineArg(BytesView text) {
  const std::optional<int64_t> ms = ParseInteger(text);
  if (!ms) Reject("ERR timeout is not an integer or out of range");
  if (*ms < 0) Reject("ERR timeout is negative");
  const std::chrono::milliseconds timeout(*ms);
  return *ms == 0 || timeout > kLongestTimeout ? kNever : Now() + timeout;
}

uint64_t CountArg(BytesView text) {
  const int64_t value = IntegerArg(text);
  if (value < 0) Reject("ERR value is out of range, must be positive");
  return value;
}

std::string PeerArg(const Node& node, BytesView name) {
  if (node.view().settings.FindPeer(name) == nullptr) {
    Reject("ERR no peer is named '{}'; see 'harbor peer list'", Quotable(name));
  }
  return std::string(name);
}

// A following user does not see a promotion happen, so its wait may reach another primary than its
// write did.
void CheckMayWaitWithoutEra(const Client& client) {
  if (!client.follows || client.confirms) return;
  Reject(
      "ERR this user follows the primary, so a promotion could drop its write unseen; use "
      "HARBOR.WAIT with ENTRY, or give 'harbor user set' --confirm or --local");
}

// The last two arguments of WAIT and WAITAOF.
std::pair<int64_t, Instant> ParseWait(const Client& client, Args args) {
  CheckMayWaitWithoutEra(client);
  if (client.node.view().settings.TakesEntries()) {
    Reject("ERR {} cannot be used with replica instances.", args.size() == 3 ? "WAIT" : "WAITAOF");
  }
  const int64_t wanted = IntegerArg(args[args.size() - 2]);
  if (args.size() == 4 && CountArg(args[1]) > 1) {
    Reject("ERR value is out of range, value must between 0 and 1");
  }
  return {wanted, DeadlineArg(args.back())};
}

void ReplyWait(Args args, int64_t peers, Reply& reply) {
  if (args.size() == 4) {
    reply.Array(2);
    reply.Integer(1);  // Every acknowledged write is synced in this cluster.
  }
  reply.Integer(peers);
}

Task<> Wait(Client& client, Args args, Reply& reply) {
  const auto [wanted, deadline] = ParseWait(client, args);
  if (client.node.branch()) co_return ReplyWait(args, 0, reply);
  ReplyWait(args, co_await AwaitPeers(client, wanted, deadline), reply);
}

// It cannot wait there, and writes still in flight are held by no peer.
void WaitInMulti(Client& client, Args args, Reply& reply) {
  ParseWait(client, args);
  ReplyWait(args, 0, reply);
}

Task<> ReplyPosition(Log log, LogId id, Reply& reply) {
  log->RequireNotOutranked();
  const Position last = co_await log->ConfirmLast();
  reply.Array(2);
  reply.Integer(Raw(id));
  reply.Integer(last);
}

Task<> HarborPosition(Client& client, Args args, Reply& reply) {
  const uint16_t slot = SlotOf(args[1]);
  const LogId id = client.node.LogOf(slot);
  co_await client.ShowLog(slot, [&](Log log) { return ReplyPosition(log, id, reply); });
}

// Within MULTI this runs just before the transaction, on the same node.
void ReplyEra(Client& client, Args /*args*/, Reply& reply) {
  reply.Bulk(EraOf(client.node.view().settings));
}

Task<> ReplyEraOfPrimary(Log log, Reply& reply) {
  if (!log->settings().TakesWrites()) {
    Reject("READONLY HARBOR.ERA needs the primary, and this cluster is not");
  }
  co_return reply.Bulk(EraOf(log->settings()));
}

Task<> HarborEra(Client& client, Args args, Reply& reply) {
  co_await client.WithLog(SlotOf(args[1]), [&](Log log) { return ReplyEraOfPrimary(log, reply); });
}

void HarborEntry(const Call& call) {
  // By itself it could run on another primary than the write that the caller means.
  if (!call.in_multi && !call.in_script()) {
    Reject("ERR HARBOR.ENTRY names the write of its own transaction or script, so send it in one");
  }
  call.reply.Bulk(EntryName{SlotOf(call.args[1]), call.data.NameEntry()}.Text());
}

Task<> HarborWait(Client& client, Args args, Reply& reply) {
  std::optional<BytesView> era;
  std::optional<EntryName> entry;
  if (args.size() > 4 && Is(args[args.size() - 2], "era")) era = args.back();
  if (args.size() > 4 && Is(args[args.size() - 2], "entry")) entry = EntryName::Parse(args.back());
  if (era || entry) args = args.first(args.size() - 2);
  if (args.size() > 4) RejectArity("harbor.wait");
  if (!era && !entry) CheckMayWaitWithoutEra(client);
  if (entry && entry->slot != SlotOf(args[1])) {
    Reject("ERR that entry was not written in this key's slot");
  }
  const Instant deadline = DeadlineArg(args.back());
  if (client.node.branch()) co_return reply.Integer(0);
  std::optional<std::string> peer;
  if (args.size() == 4) peer = PeerArg(client.node, args[2]);
  if (entry) {
    co_return reply.Integer(co_await AwaitEntryAtPeers(client, args[1], peer, entry->id, deadline));
  }
  reply.Integer(co_await AwaitKeyAtPeer(client, args[1], peer, era, deadline));
}

Task<> ReplyWatermark(Log log, LogId id, std::string peer, Position wanted, Instant deadline,
                      Reply& reply) {
  log->RequireNotOutranked();
  const auto is_reached = [&] { return log->Watermark(peer).value_or(0) >= wanted; };
  const std::optional<uint64_t> asked = wanted > 0 ? log->ExpectProof() : std::nullopt;
  const Position last = asked ? log->committed() : co_await log->ConfirmLast();
  co_await AwaitLog(*log, deadline, is_reached);
  if (asked) co_await log->AwaitProof(*asked);
  log->RequireNotOutranked();
  const std::optional<Position> watermark = log->Watermark(peer);
  reply.Array(3);
  reply.Integer(Raw(id));
  reply.Integer(last);
  watermark ? reply.Integer(*watermark) : reply.Nil();
}

Task<> HarborWatermark(Client& client, Args args, Reply& reply) {
  CheckMayWaitWithoutEra(client);
  const bool waits = args.size() == 5;
  if (!waits && args.size() != 3) RejectSyntax();
  const std::string peer = PeerArg(client.node, args[2]);
  const Position wanted = waits ? CountArg(args[3]) + 1 : 0;
  const Instant deadline = waits ? DeadlineArg(args[4]) : kNever;
  const uint16_t slot = SlotOf(args[1]);
  const LogId id = client.node.LogOf(slot);
  co_await client.pipeline.AwaitEarlier(id);
  co_await client.WithLog(
      slot, [&](Log log) { return ReplyWatermark(log, id, peer, wanted, deadline, reply); });
}

Task<> HarborRelayed(Client& client, Args args, Reply& reply) {
  CheckMayWaitWithoutEra(client);
  const bool waits = args.size() == 5;
  if (!waits && args.size() != 3) RejectSyntax();
  const std::string peer = PeerArg(client.node, args[2]);
  const Position wanted = waits ? CountArg(args[3]) + 1 : 0;
  const Instant deadline = waits ? DeadlineArg(args[4]) : Now();
  const LogId log = client.node.LogOf(SlotOf(args[1]));
  RelayedWatermarks* relayed = client.node.router.relayed();
  if (relayed == nullptr) Reject("ERR no peer is named '{}'; see 'harbor peer list'", peer);
  std::optional<RelayedWatermark> known = relayed->Find(log, peer);
  while ((!known || known->position < wanted) && Now() < deadline) {
    co_await relayed->moved().Wait(deadline);
    known = relayed->Find(log, peer);
  }
  const Member* relay = relayed->RelayOf(log);
  reply.Array(4);
  reply.Integer(Raw(log));
  known ? reply.Integer(known->position) : reply.Nil();
  known ? reply.Integer(known->lag_at_most_ms) : reply.Nil();
  relay != nullptr ? reply.Bulk(relay->client_address) : reply.Nil();
}

void HarborPositions(Client& client, Args args, Reply& reply) {
  if (!Is(args[1], "on") && !Is(args[1], "off")) RejectSyntax();
  client.wants_positions = Is(args[1], "on");
  reply.Ok();
}

TermId TermArg(BytesView text) {
  uint64_t term = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), term, 16);
  if (error != std::errc() || end != text.end()) {
    Reject("ERR AFTER takes 0, or the token that came with the last page");
  }
  return TermId{term};
}

Task<> HarborLog(Client& client, Args args, Reply& reply) {
  std::optional<TermId> after;
  if (args.size() > 5 && Is(args[args.size() - 2], "after")) {
    after = TermArg(args.back());
    args = args.first(args.size() - 2);
  }
  if (args.size() > 5) RejectArity("harbor.log");
  const LogMap logs = client.node.view().log_map();
  const uint64_t id = CountArg(args[1]);
  if (id >= logs.size()) Reject("ERR no such log: this cluster has logs 0 to {}", logs.size() - 1);
  const auto slot = logs.FirstSlotOf(static_cast<LogId>(id));
  if (!slot) Reject("ERR no such log: log {} has no slots", id);
  const Position from = CountArg(args[2]);
  if (from == 0) Reject("ERR positions start at 1");
  LogPage page{from, CountArg(args[3]), {}, client.node.options.max_reply_bytes, after};
  if (args.size() == 5) {
    if (page.count != 1) Reject("ERR the count must be 1 if effects are skipped");
    page.skip = CountArg(args[4]);
  }
  co_await client.ShowLog(*slot, [&](Log log) { return ReplyLogPage(log, page, reply); });
}

Task<> HarborCommits(Client& /*client*/, Args args, Reply& reply) {
  const Instant since{Duration(CountArg(args[1]))};
  const uint64_t part = CountArg(args[2]);
  const uint64_t parts = CountArg(args[3]);
  if (part >= parts) Reject("ERR the part counts from 0, and must be below the number of parts");
  std::vector<RecentCommits::Commit> wanted = RecentCommits::OfThisNode().Since(since);
  std::erase_if(wanted, [&](const auto& commit) { return Raw(commit.log) % parts != part; });
  reply.Array(1 + 4 * wanted.size());
  reply.Integer(Now().time_since_epoch().count());
  for (const RecentCommits::Commit& commit : wanted) {
    reply.Integer(Raw(commit.log));
    reply.Integer(commit.first);
    reply.Integer(commit.last);
    reply.Integer(commit.at.time_since_epoch().count());
  }
  co_return;
}

Command Overlapping(Command command) {
  command.overlaps = true;
  return command;
}

}  // namespace

Commands LogCommands() {
  using enum Access;
  return {
      Overlapping({"wait", "peers milliseconds", 3, kReadOnly, {}, nullptr, WaitInMulti, Wait}),
      Overlapping(
          {"waitaof", "local peers milliseconds", 4, kReadOnly, {}, nullptr, WaitInMulti, Wait}),
      {"harbor.era", "key", 2, kReadOnly, kOneKey, nullptr, ReplyEra, HarborEra},
      {"harbor.entry", "key", 2, kReadWrite, kOneKey, HarborEntry},
      Alone("harbor.position", "key", 2, kReadOnly, HarborPosition, kOneKey),
      Overlapping(Alone("harbor.wait", "key [peer] milliseconds [ENTRY entry | ERA era]", -3,
                        kReadOnly, HarborWait, kOneKey)),
      Overlapping(Alone("harbor.watermark", "key peer [above milliseconds]", -3, kReadOnly,
                        HarborWatermark, kOneKey)),
      Alone("harbor.commits", "since part parts", 4, kReadOnly, HarborCommits),
      // Any node answers, so the key is not declared as one.
      Alone("harbor.relayed", "key peer [above milliseconds]", -3, kReadOnly, HarborRelayed),
      ChangingNode(AtOnce("harbor.positions", "ON|OFF", 2, kReadOnly, HarborPositions)),
      // The log holds values that have since been deleted.
      {.name = "harbor.log",
       .usage = "log from count [skip] [AFTER token]",
       .arity = -4,
       .access = kAdmin,
       .alone = HarborLog,
       .prepaid = true},
  };
}

}  // namespace harbor::resp
