#include "front/resp/commands/stream_calls.h"

#include <boost/algorithm/string/case_conv.hpp>
#include <charconv>

namespace harbor::resp {
namespace {

bool ParseWhole(BytesView text, uint64_t& number) {
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  return error == std::errc() && end == text.end();
}

}  // namespace

std::optional<MessageId> ParseId(BytesView text, uint64_t sequence_if_none) {
  MessageId id{.sequence = sequence_if_none};
  const size_t dash = text.find('-');
  const bool valid = ParseWhole(text.substr(0, dash), id.ms) &&
                     (dash == BytesView::npos || ParseWhole(text.substr(dash + 1), id.sequence));
  return valid ? std::optional(id) : std::nullopt;
}

MessageId IdArg(BytesView text, uint64_t sequence_if_none) {
  const std::optional<MessageId> id = ParseId(text, sequence_if_none);
  if (!id) Reject("ERR Invalid stream ID specified as stream command argument");
  return *id;
}

MessageId IdOrEndArg(BytesView text, uint64_t sequence_if_none) {
  if (text == "-") return {};
  return text == "+" ? MessageId::Last() : IdArg(text, sequence_if_none);
}

MessageId FirstIdArg(BytesView text) {
  if (!text.starts_with('(')) return IdOrEndArg(text);
  const std::optional<MessageId> first = IdArg(text.substr(1)).Next();
  if (!first) Reject("ERR invalid start ID for the interval");
  return *first;
}

MessageId LastIdArg(BytesView text) {
  if (!text.starts_with('(')) return IdOrEndArg(text, UINT64_MAX);
  const std::optional<MessageId> last = IdArg(text.substr(1), UINT64_MAX).Previous();
  if (!last) Reject("ERR invalid end ID for the interval");
  return *last;
}

BytesView NewName(BytesView group_or_consumer) {
  if (group_or_consumer.size() > kMaxGroupNameBytes) {
    throw Abort("ERR the name of a group or consumer exceeds the limit of 16 KiB");
  }
  return group_or_consumer;
}

void RejectSubcommandSyntax(Args args) {
  Reject("ERR unknown subcommand or wrong number of arguments for '{}'. Try {} HELP.", args[1],
         boost::to_upper_copy(std::string(args[0])));
}

ConsumerGroup OpenGroup(const Call& call, MessageStream& stream) {
  std::optional<ConsumerGroup> group = ConsumerGroup::Find(stream, call.args[2]);
  if (!group) {
    Reject("NOGROUP No such key '{}' or consumer group '{}'", Quotable(call.args[1]),
           Quotable(call.args[2]));
  }
  return std::move(*group);
}

ConsumerGroup OpenGroupOfSubcommand(const Call& call, MessageStream& stream) {
  std::optional<ConsumerGroup> group = ConsumerGroup::Find(stream, call.args[3]);
  if (!group) {
    Reject("NOGROUP No such consumer group '{}' for key name '{}'", Quotable(call.args[3]),
           Quotable(call.args[2]));
  }
  return std::move(*group);
}

void ReplyMessage(Reply& reply, MessageId id, std::optional<BytesView> message) {
  reply.Array(2);
  reply.Bulk(id.Text());
  if (!message) return reply.NilArray();
  const std::vector<BytesView> words = DecodeMessage(*message);
  // So that it counts as one value. Each word is framed by at least six bytes.
  size_t bytes = 0;
  for (const BytesView word : words) {
    bytes += word.size() + 6;
  }
  reply.Reserve(bytes);
  reply.Array(words.size());
  for (const BytesView word : words) {
    reply.Bulk(word);
  }
}

void ReplyMessages(Reply& reply, const MessageStream& stream, MessageRange range, ScanOrder order,
                   uint64_t most) {
  const Reply::Mark start = reply.mark();
  uint64_t count = 0;
  stream.Visit(range, order, [&](MessageId id, BytesView message) {
    ReplyMessage(reply, id, message);
    return ++count != most;
  });
  reply.Enclose(start, &Reply::Array, count);
}

}  // namespace harbor::resp
