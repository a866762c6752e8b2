// The commands on the messages that a group has delivered: XACK, XPENDING, XCLAIM and XAUTOCLAIM.

#include "front/resp/commands/stream_calls.h"

namespace harbor::resp {
namespace {

void XAck(const Call& call) {
  auto stream = Open<MessageStream>(call);
  std::optional<ConsumerGroup> group = ConsumerGroup::Find(stream, call.args[2]);
  if (!group) return call.reply.Integer(0);
  std::vector<MessageId> ids;
  for (const BytesView text : call.args.subspan(3)) {
    ids.push_back(IdArg(text));
  }
  const uint64_t before = group->state().pending;
  for (const MessageId id : ids) {
    if (const auto delivery = group->FindPending(id)) group->DeletePending(id, delivery->consumer);
  }
  group->Save();
  call.reply.Integer(before - group->state().pending);
}

void ReplySummary(Reply& reply, const ConsumerGroup& group) {
  reply.Array(4);
  reply.Integer(group.state().pending);
  for (const ScanOrder order : {ScanOrder::kAscending, ScanOrder::kDescending}) {
    const std::optional<MessageId> id = group.FirstPending(order);
    id ? reply.Bulk(id->Text()) : reply.Nil();
  }
  if (group.state().pending == 0) return reply.NilArray();
  const Reply::Mark start = reply.mark();
  size_t count = 0;
  group.VisitConsumers([&](BytesView name, const ConsumerState& consumer) {
    if (consumer.pending == 0) return;
    ++count;
    reply.Array(2);
    reply.Pair(name, fmt::to_string(consumer.pending));
  });
  reply.Enclose(start, &Reply::Array, count);
}

void XPending(const Call& call) {
  Reply& reply = call.reply;
  Args words = call.args.subspan(3);
  if (words.empty()) {
    auto stream = Open<MessageStream>(call);
    return ReplySummary(reply, OpenGroup(call, stream));
  }
  if (words.size() < 3 || words.size() > 6) RejectSyntax();
  int64_t least_idle_ms = 0;
  if (Is(words[0], "idle")) {
    least_idle_ms = IntegerArg(words[1]);
    words = words.subspan(2);
    if (words.size() < 3) RejectSyntax();
  }
  const int64_t most = IntegerArg(words[2]);
  const MessageRange range{FirstIdArg(words[0]), LastIdArg(words[1])};
  auto stream = Open<MessageStream>(call);
  const ConsumerGroup group = OpenGroup(call, stream);
  if (most <= 0) return reply.Array(0);
  const Reply::Mark start = reply.mark();
  int64_t count = 0;
  const auto consumer = words.size() > 3 ? std::optional(words[3]) : std::nullopt;
  group.VisitPending(consumer, range, [&](MessageId id, const Delivery& delivery) {
    if (IdleMs(call, delivery.at_ms) < least_idle_ms) return true;
    reply.Array(4);
    reply.Pair(id.Text(), delivery.consumer);
    reply.Integer(IdleMs(call, delivery.at_ms));
    reply.Integer(delivery.count);
    return ++count < most;
  });
  reply.Enclose(start, &Reply::Array, count);
}

struct ClaimOptions {
  int64_t least_idle_ms = 0;
  WallMs delivered_ms = 0;
  int64_t deliveries = -1;  // If negative, they are counted.
  bool forces = false;
  bool ids_only = false;
  MessageId last_delivered;
};

int64_t ClaimNumber(BytesView text, std::string_view what, std::string_view command = "XCLAIM") {
  return IntegerAtLeast(INT64_MIN, text, fmt::format("Invalid {} argument for {}", what, command));
}

void ParseClaimOptions(Args words, const LogTime& time, ClaimOptions& options) {
  for (size_t i = 0; i < words.size(); ++i) {
    const bool more = i + 1 < words.size();
    if (Is(words[i], "force")) {
      options.forces = true;
    } else if (Is(words[i], "justid")) {
      options.ids_only = true;
    } else if (more && (Is(words[i], "idle") || Is(words[i], "time"))) {
      const bool is_date = Is(words[i], "time");
      const int64_t ms = ClaimNumber(words[++i], is_date ? "TIME option" : "IDLE option");
      const int64_t idle_ms = ms < 0 || ms > time.Date() ? 0 : is_date ? time.Date() - ms : ms;
      options.delivered_ms = StampOfDate(time.Date() - idle_ms, time);
    } else if (more && Is(words[i], "retrycount")) {
      options.deliveries = ClaimNumber(words[++i], "RETRYCOUNT option");
    } else if (more && Is(words[i], "lastid")) {
      options.last_delivered = IdArg(words[++i]);
    } else {
      Reject("ERR Unrecognized XCLAIM option '{}'", Quotable(words[i]));
    }
  }
}

// Gives a message to the command's consumer, and answers with it. False if it is not idle enough.
bool Claim(const Call& call, const ClaimOptions& options, ConsumerGroup& group, MessageId id,
           const std::optional<Delivery>& old, BytesView message) {
  if (old && IdleMs(call, old->at_ms) < options.least_idle_ms) return false;
  const uint64_t counted = (old ? old->count : 1) + (options.ids_only ? 0 : 1);
  const Delivery delivery{Bytes(NewName(call.args[3])), options.delivered_ms,
                          options.deliveries < 0 ? counted : options.deliveries};
  group.NoteSeen(delivery.consumer, StampOfNow(call.data.time()));
  group.SetPending(id, old, delivery);
  options.ids_only ? call.reply.Bulk(id.Text()) : ReplyMessage(call.reply, id, message);
  return true;
}

void XClaim(const Call& call) {
  auto stream = Open<MessageStream>(call);
  ConsumerGroup group = OpenGroup(call, stream);
  ClaimOptions options{ClaimNumber(call.args[4], "min-idle-time"), StampOfNow(call.data.time())};
  std::vector<MessageId> ids;
  Args rest = call.args.subspan(5);
  for (; !rest.empty() && ParseId(rest[0]); rest = rest.subspan(1)) {
    ids.push_back(IdArg(rest[0]));
  }
  ParseClaimOptions(rest, call.data.time(), options);
  if (options.last_delivered > group.state().last_delivered) {
    group.SetPlace(options.last_delivered, std::nullopt);
  }

  const Reply::Mark start = call.reply.mark();
  size_t claimed = 0;
  for (const MessageId id : ids) {
    const std::optional<Delivery> old = group.FindPending(id);
    if (!old && !options.forces) continue;
    if (const std::optional<Bytes> message = stream.Find(id)) {
      claimed += Claim(call, options, group, id, old, *message);
    } else if (old) {
      group.DeletePending(id, old->consumer);
    }
  }
  call.reply.Enclose(start, &Reply::Array, claimed);
  group.Save();
}

void XAutoClaim(const Call& call) {
  // As in Redis.
  constexpr uint64_t kLooksPerClaim = 10;
  constexpr uint64_t kMostCount = INT64_MAX / 16;
  Reply& reply = call.reply;
  ClaimOptions options{ClaimNumber(call.args[4], "min-idle-time", "XAUTOCLAIM"),
                       StampOfNow(call.data.time())};
  const MessageId first = FirstIdArg(call.args[5]);
  uint64_t most = 100;
  for (size_t i = 6; i < call.args.size(); ++i) {
    if (i + 1 < call.args.size() && Is(call.args[i], "count")) {
      most = IntegerAtLeast(1, call.args[++i], "COUNT must be > 0");
      if (most > kMostCount) Reject("ERR COUNT must be > 0");
    } else if (Is(call.args[i], "justid")) {
      options.ids_only = true;
    } else {
      RejectSyntax();
    }
  }
  auto stream = Open<MessageStream>(call);
  ConsumerGroup group = OpenGroup(call, stream);

  std::vector<MessageId> chosen;
  MessageId next;
  uint64_t looks = 0;
  group.VisitPending(std::nullopt, {first}, [&](MessageId id, const Delivery& delivery) {
    if (chosen.size() == most || looks++ == most * kLooksPerClaim) {
      next = id;
      return false;
    }
    if (IdleMs(call, delivery.at_ms) >= options.least_idle_ms || !stream.Find(id))
      chosen.push_back(id);
    return true;
  });

  reply.Array(3);
  reply.Bulk(next.Text());
  const Reply::Mark start = reply.mark();
  std::vector<MessageId> gone;
  for (const MessageId id : chosen) {
    const Delivery old = group.FindPending(id).value();
    if (const std::optional<Bytes> message = stream.Find(id)) {
      Claim(call, options, group, id, old, *message);
    } else {
      group.DeletePending(gone.emplace_back(id), old.consumer);
    }
  }
  reply.Enclose(start, &Reply::Array, chosen.size() - gone.size());
  reply.Array(gone.size());
  for (const MessageId id : gone) {
    reply.Bulk(id.Text());
  }
  group.Save();
}

void ForeseeGroup(Args args, std::vector<ReadHint>& hints) {
  hints.push_back({.key = args[1], .field = args[2], .member = MemberKind::kGroup});
}

}  // namespace

Commands PendingCommands() {
  using enum Access;
  return {
      {"xpending", "key group [[IDLE ms] start end count [consumer]]", -3, kReadOnly, kOneKey,
       XPending},
      Foreseeing(ForeseeGroup, {"xack", "key group id [id ...]", -4, kReadWrite, kOneKey, XAck}),
      Foreseeing(ForeseeGroup, {"xclaim",
                                "key group consumer idle-ms id [id ...] [IDLE ms] [TIME ms] "
                                "[RETRYCOUNT count] [FORCE] [JUSTID] [LASTID id]",
                                -6, kReadWrite, kOneKey, XClaim}),
      Foreseeing(ForeseeGroup,
                 {"xautoclaim", "key group consumer idle-ms start [COUNT count] [JUSTID]", -6,
                  kReadWrite, kOneKey, XAutoClaim}),
  };
}

}  // namespace harbor::resp
