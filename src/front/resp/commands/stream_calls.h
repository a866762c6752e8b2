#pragma once

// What the commands on streams share. Bad arguments throw Redis's Rejections.

#include "front/resp/commands/collection_calls.h"
#include "log/collections/consumer_group.h"
#include "log/state/stamps.h"

namespace harbor::resp {

MessageId IdArg(BytesView text, uint64_t sequence_if_none = 0);
std::optional<MessageId> ParseId(BytesView text, uint64_t sequence_if_none = 0);
// Also takes "-" and "+".
MessageId IdOrEndArg(BytesView text, uint64_t sequence_if_none = 0);
// These also take "(" before an id that is left out.
MessageId FirstIdArg(BytesView text);
MessageId LastIdArg(BytesView text);
BytesView NewName(BytesView group_or_consumer);
[[noreturn]] void RejectSubcommandSyntax(Args args);

// The group that the command names after its key.
ConsumerGroup OpenGroup(const Call& call, MessageStream& stream);
// For a subcommand, which has found that the stream exists.
ConsumerGroup OpenGroupOfSubcommand(const Call& call, MessageStream& stream);

// One that has been deleted has no `message`.
void ReplyMessage(Reply& reply, MessageId id, std::optional<BytesView> message);
// As an array. 0 for `most` is all.
void ReplyMessages(Reply& reply, const MessageStream& stream, MessageRange range, ScanOrder order,
                   uint64_t most);

// The age of a stamp.
inline int64_t IdleMs(const Call& call, WallMs stamp) {
  const LogTime& time = call.data.time();
  return std::max<int64_t>(time.Date() - DateOfStamp(stamp, time), 0);
}

// For XGROUP and XINFO. Libraries that know nothing of subcommands find the key by this.
constexpr Command::Keys kKeyOfSubcommand = {2, 2, 1};
inline Command GroupWithKey(std::string_view name) {
  Command group = Group(name);
  group.keys = kKeyOfSubcommand;
  return group;
}

}  // namespace harbor::resp
