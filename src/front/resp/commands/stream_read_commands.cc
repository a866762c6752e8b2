// XREAD and XREADGROUP.

#include "front/resp/commands/stream_calls.h"
#include "front/resp/jobs/blocking.h"

namespace harbor::resp {
namespace {

struct ReadOptions {
  std::optional<Duration> timeout;
  uint64_t count = 0;  // 0 is all.
  std::optional<BytesView> group;
  BytesView consumer;
  bool awaits_ack = true;
  Args keys;
  Args ids;
};

void RequireGroup(bool in_group, std::string_view option) {
  if (in_group) return;
  Reject("ERR The {} option is only supported by XREADGROUP. You called XREAD instead.", option);
}

ReadOptions ParseOptions(Args args) {
  const bool in_group = Is(args[0], "xreadgroup");
  ReadOptions options;
  for (size_t i = 1; i < args.size() && options.keys.empty(); ++i) {
    const size_t more = args.size() - i - 1;
    if (more > 0 && Is(args[i], "block")) {
      options.timeout = MillisecondsToWait(args[++i]);
    } else if (more > 0 && Is(args[i], "count")) {
      options.count = std::max<int64_t>(IntegerArg(args[++i]), 0);
    } else if (more > 0 && Is(args[i], "streams")) {
      if (more % 2 != 0) {
        Reject(
            "ERR Unbalanced XREAD list of streams: for each stream key an ID or '$' must be "
            "specified.");
      }
      options.keys = args.subspan(i + 1, more / 2);
      options.ids = args.last(more / 2);
    } else if (more > 1 && Is(args[i], "group")) {
      RequireGroup(in_group, "GROUP");
      options.group = args[++i];
      options.consumer = NewName(args[++i]);
    } else if (Is(args[i], "noack")) {
      RequireGroup(in_group, "NOACK");
      options.awaits_ack = false;
    } else {
      RejectSyntax();
    }
  }
  if (options.keys.empty()) RejectSyntax();
  if (in_group && !options.group) Reject("ERR Missing GROUP option for XREADGROUP");
  return options;
}

// The command itself reports what is wrong, since within MULTI that must not spoil the others.
ReadOptions OptionsOrNone(Args args) try { return ParseOptions(args); } catch (const Rejection&) {
  return {};
}

Args KeysOf(Args args) { return OptionsOrNone(args).keys; }
bool MayBlock(Args args) { return OptionsOrNone(args).timeout.has_value(); }

// Answers for each key for which `serve` writes an array of messages, and says that it has.
void ReplyStreams(const Call& call, const ReadOptions& options,
                  const std::function<bool(size_t index)>& serve) {
  Reply& reply = call.reply;
  const bool as_map = reply.protocol() == Protocol::kResp3;
  const Reply::Mark start = reply.mark();
  size_t served = 0;
  for (size_t i = 0; i < options.keys.size(); ++i) {
    const Reply::Mark before = reply.mark();
    if (!as_map) reply.Array(2);
    reply.Bulk(options.keys[i]);
    serve(i) ? void(++served) : reply.ReturnTo(before);
  }
  if (served > 0) return reply.Enclose(start, as_map ? &Reply::Map : &Reply::Array, served);
  if (!options.timeout) return reply.NilArray();
  WaitOrReplyNil(call, options.keys, MessageStream::kType, *options.timeout, options.group);
}

// Yields their ids.
std::vector<MessageId> ReplyAfter(Reply& reply, const MessageStream& stream, MessageId after,
                                  uint64_t most) {
  std::vector<MessageId> ids;
  if (after >= stream.state().last) return ids;
  const Reply::Mark start = reply.mark();
  stream.Visit({*after.Next()}, ScanOrder::kAscending, [&](MessageId id, BytesView message) {
    ReplyMessage(reply, ids.emplace_back(id), message);
    return ids.size() != most;
  });
  reply.Enclose(start, &Reply::Array, ids.size());
  return ids;
}

void XRead(const Call& call) {
  const ReadOptions options = ParseOptions(call.args);
  std::vector<MessageId> own;
  std::vector<MessageId>& after = call.blocking ? call.blocking->after : own;
  for (size_t i = after.size(); i < options.keys.size(); ++i) {
    const auto stream = Open<MessageStream>(call, options.keys[i]);
    if (options.ids[i] == ">") {
      Reject(
          "ERR The > ID can be specified only when calling XREADGROUP using the GROUP <group> "
          "<consumer> option.");
    }
    after.push_back(options.ids[i] == "$" ? stream.state().last : IdArg(options.ids[i]));
  }
  ReplyStreams(call, options, [&](size_t i) {
    if (HasTurnedAway(call, options.keys[i], MessageStream::kType)) return false;
    const auto stream = Open<MessageStream>(call, options.keys[i]);
    return !ReplyAfter(call.reply, stream, after[i], options.count).empty();
  });
}

// False if there are none.
bool DeliverNew(const Call& call, const ReadOptions& options, const MessageStream& stream,
                ConsumerGroup& group) {
  const auto ids = ReplyAfter(call.reply, stream, group.state().last_delivered, options.count);
  if (ids.empty()) return false;
  const Delivery delivery{Bytes(options.consumer), StampOfNow(call.data.time()), 1};
  group.NoteSeen(options.consumer, delivery.at_ms);
  for (const MessageId id : ids) {
    group.Advance(id);
    if (options.awaits_ack) group.SetPending(id, group.FindPending(id), delivery);
  }
  return true;
}

void DeliverAgain(const Call& call, const ReadOptions& options, const MessageStream& stream,
                  ConsumerGroup& group, MessageId after) {
  const WallMs stamp = StampOfNow(call.data.time());
  group.NoteSeen(options.consumer, stamp);
  const Reply::Mark start = call.reply.mark();
  uint64_t count = 0;
  std::vector<std::pair<MessageId, uint64_t>> delivered;
  const auto visit = [&](MessageId id, const Delivery& delivery) {
    const std::optional<Bytes> message = stream.Find(id);
    ReplyMessage(call.reply, id, message);
    if (message) delivered.emplace_back(id, delivery.count + 1);
    return ++count != options.count;
  };
  if (const auto first = after.Next()) group.VisitPending(options.consumer, {*first}, visit);
  call.reply.Enclose(start, &Reply::Array, count);
  for (const auto& [id, times] : delivered) {
    const Delivery delivery{Bytes(options.consumer), stamp, times};
    group.SetPending(id, delivery, delivery);
  }
}

void XReadGroup(const Call& call) {
  const ReadOptions options = ParseOptions(call.args);
  for (size_t i = 0; i < options.keys.size(); ++i) {
    auto stream = Open<MessageStream>(call, options.keys[i]);
    if (!ConsumerGroup::Find(stream, *options.group)) {
      Reject("NOGROUP No such key '{}' or consumer group '{}' in XREADGROUP with GROUP option",
             Quotable(options.keys[i]), Quotable(*options.group));
    }
    if (options.ids[i] == "$") {
      Reject(
          "ERR The $ ID is meaningless in the context of XREADGROUP: you want to read the history "
          "of this consumer by specifying a proper ID, or use the > ID to get new messages. The $ "
          "ID would just return an empty result set.");
    }
    if (options.ids[i] != ">") IdArg(options.ids[i]);
  }
  // Each is opened afresh, since a key may be named twice.
  ReplyStreams(call, options, [&](size_t i) {
    auto stream = Open<MessageStream>(call, options.keys[i]);
    ConsumerGroup group = ConsumerGroup::Find(stream, *options.group).value();
    if (options.ids[i] != ">") {
      DeliverAgain(call, options, stream, group, IdArg(options.ids[i]));
    } else if (!DeliverNew(call, options, stream, group)) {
      return false;
    }
    group.Save();
    return true;
  });
}

}  // namespace

Commands StreamReadCommands() {
  constexpr Command::Keys kKeys = KeysFoundBy(KeysOf);
  return {
      Waiting({"xread", "[COUNT count] [BLOCK ms] STREAMS key [key ...] id [id ...]", -4,
               Access::kReadOnly, kKeys, XRead},
              MayBlock),
      Waiting({"xreadgroup",
               "GROUP group consumer [COUNT count] [BLOCK ms] [NOACK] STREAMS key [key ...] id [id "
               "...]",
               -7, Access::kReadWrite, kKeys, XReadGroup},
              MayBlock),
  };
}

}  // namespace harbor::resp
