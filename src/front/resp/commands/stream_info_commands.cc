// XINFO.

#include "front/resp/commands/stream_calls.h"
#include "front/resp/session/client.h"

namespace harbor::resp {
namespace {

MessageStream OpenStream(const Call& call) {
  auto stream = Open<MessageStream>(call, call.args[2]);
  if (!stream.exists()) Reject("ERR no such key");
  return stream;
}

void PairOrNil(Reply& reply, std::string_view name, std::optional<uint64_t> number) {
  reply.Bulk(name);
  number ? reply.Integer(*number) : reply.Nil();
}

// Three pairs.
void ReplyPlace(Reply& reply, const ConsumerGroup& group) {
  reply.Pair("last-delivered-id", group.state().last_delivered.Text());
  PairOrNil(reply, "entries-read", group.state().read);
  PairOrNil(reply, "lag", group.Lag());
}

// These two write an array, and `describe` one element of it.
void ReplyGroups(Reply& reply, MessageStream& stream,
                 const std::function<void(const ConsumerGroup&)>& describe) {
  const Reply::Mark start = reply.mark();
  size_t count = 0;
  ConsumerGroup::VisitAll(stream, [&](const ConsumerGroup& group) {
    ++count;
    describe(group);
  });
  reply.Enclose(start, &Reply::Array, count);
}

void ReplyConsumers(Reply& reply, const ConsumerGroup& group,
                    const std::function<void(BytesView, const ConsumerState&)>& describe) {
  const Reply::Mark start = reply.mark();
  size_t count = 0;
  group.VisitConsumers([&](BytesView name, const ConsumerState& consumer) {
    ++count;
    describe(name, consumer);
  });
  reply.Enclose(start, &Reply::Array, count);
}

// One pair.
void ReplyPending(const Call& call, const ConsumerGroup& group, std::optional<BytesView> consumer,
                  uint64_t most) {
  Reply& reply = call.reply;
  reply.Bulk("pending");
  const Reply::Mark start = reply.mark();
  uint64_t count = 0;
  group.VisitPending(consumer, {}, [&](MessageId id, const Delivery& delivery) {
    reply.Array(consumer ? 3 : 4);
    reply.Bulk(id.Text());
    if (!consumer) reply.Bulk(delivery.consumer);
    reply.Integer(DateOfStamp(delivery.at_ms, call.data.time()));
    reply.Integer(delivery.count);
    return ++count != most;
  });
  reply.Enclose(start, &Reply::Array, count);
}

void ReplyWholeGroup(const Call& call, const ConsumerGroup& group, uint64_t most) {
  Reply& reply = call.reply;
  reply.Map(7);
  reply.Pair("name", group.name());
  ReplyPlace(reply, group);
  reply.Pair("pel-count", group.state().pending);
  ReplyPending(call, group, std::nullopt, most);
  reply.Bulk("consumers");
  ReplyConsumers(reply, group, [&](BytesView name, const ConsumerState& consumer) {
    reply.Map(4);
    reply.Pair("name", name);
    reply.Pair("seen-time", DateOfStamp(consumer.seen_ms, call.data.time()));
    reply.Pair("pel-count", consumer.pending);
    ReplyPending(call, group, name, most);
  });
}

void ReplyEndMessage(Reply& reply, const MessageStream& stream, ScanOrder order) {
  reply.Bulk(order == ScanOrder::kAscending ? "first-entry" : "last-entry");
  bool found = false;
  stream.Visit({}, order, [&](MessageId id, BytesView message) {
    ReplyMessage(reply, id, message);
    found = true;
    return false;
  });
  if (!found) reply.Nil();
}

void Stream(const Call& call) {
  constexpr int64_t kDefaultCount = 10;
  MessageStream stream = OpenStream(call);
  const Args words = call.args.subspan(3);
  const bool full = !words.empty();
  const bool counted = words.size() == 3 && Is(words[1], "count");
  if (full && (!Is(words[0], "full") || (words.size() > 1 && !counted))) {
    RejectSubcommandSyntax(call.args);
  }
  const int64_t asked = counted ? IntegerArg(words[2]) : -1;
  const uint64_t most = asked < 0 ? kDefaultCount : asked;

  Reply& reply = call.reply;
  const StreamSummary& state = stream.state();
  reply.Map(full ? 9 : 10);
  reply.Pair("length", stream.size());
  // There is no such tree here, but libraries expect these two.
  reply.Pair("radix-tree-keys", 0);
  reply.Pair("radix-tree-nodes", 0);
  reply.Pair("last-generated-id", state.last.Text());
  reply.Pair("max-deleted-entry-id", state.last_deleted.Text());
  reply.Pair("entries-added", state.added);
  reply.Pair("recorded-first-entry-id", state.first.Text());
  if (full) {
    reply.Bulk("entries");
    ReplyMessages(reply, stream, {}, ScanOrder::kAscending, most);
    reply.Bulk("groups");
    return ReplyGroups(reply, stream,
                       [&](const auto& group) { ReplyWholeGroup(call, group, most); });
  }
  int64_t groups = 0;
  ConsumerGroup::VisitAll(stream, [&](const ConsumerGroup&) { ++groups; });
  reply.Pair("groups", groups);
  ReplyEndMessage(reply, stream, ScanOrder::kAscending);
  ReplyEndMessage(reply, stream, ScanOrder::kDescending);
}

void Groups(const Call& call) {
  Reply& reply = call.reply;
  MessageStream stream = OpenStream(call);
  ReplyGroups(reply, stream, [&](const ConsumerGroup& group) {
    reply.Map(6);
    reply.Pair("name", group.name());
    reply.Pair("consumers", group.state().consumers);
    reply.Pair("pending", group.state().pending);
    ReplyPlace(reply, group);
  });
}

void Consumers(const Call& call) {
  Reply& reply = call.reply;
  MessageStream stream = OpenStream(call);
  ReplyConsumers(reply, OpenGroupOfSubcommand(call, stream),
                 [&](BytesView name, const ConsumerState& consumer) {
                   reply.Map(3);
                   reply.Pair("name", name);
                   reply.Pair("pending", consumer.pending);
                   reply.Pair("idle", IdleMs(call, consumer.seen_ms));
                 });
}

}  // namespace

Commands StreamInfoCommands() {
  using enum Access;
  return {
      GroupWithKey("xinfo"),
      {"xinfo|stream", "key [FULL [COUNT count]]", -3, kReadOnly, kKeyOfSubcommand, Stream},
      {"xinfo|groups", "key", 3, kReadOnly, kKeyOfSubcommand, Groups},
      {"xinfo|consumers", "key group", 4, kReadOnly, kKeyOfSubcommand, Consumers},
      AtOnce("xinfo|help", "", 2, kReadOnly, ReplyHelp),
  };
}

}  // namespace harbor::resp
