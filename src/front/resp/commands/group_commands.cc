// XGROUP.

#include "front/resp/commands/stream_calls.h"
#include "front/resp/session/client.h"

namespace harbor::resp {
namespace {

struct PlaceOptions {
  bool makes_stream = false;
  std::optional<uint64_t> read;
};

PlaceOptions ParseOptions(const Call& call, bool creates) {
  PlaceOptions options;
  for (size_t i = 5; i < call.args.size(); ++i) {
    if (creates && Is(call.args[i], "mkstream")) {
      options.makes_stream = true;
    } else if (i + 1 < call.args.size() && Is(call.args[i], "entriesread")) {
      const int64_t read = IntegerArg(call.args[++i]);
      if (read < -1) Reject("ERR value for ENTRIESREAD must be positive or -1");
      options.read = read < 0 ? std::nullopt : std::optional<uint64_t>(read);
    } else {
      RejectSubcommandSyntax(call.args);
    }
  }
  return options;
}

MessageStream OpenStream(const Call& call, bool may_be_missing = false) {
  auto stream = Open<MessageStream>(call, call.args[2]);
  if (!stream.exists() && !may_be_missing) {
    Reject(
        "ERR The XGROUP subcommand requires the key to exist. Note that for CREATE you may want to "
        "use the MKSTREAM option to create an empty stream automatically.");
  }
  return stream;
}

void Create(const Call& call) {
  const PlaceOptions options = ParseOptions(call, /*creates=*/true);
  MessageStream stream = OpenStream(call, options.makes_stream);
  const MessageId place = call.args[4] == "$" ? stream.state().last : IdArg(call.args[4]);
  if (ConsumerGroup::Find(stream, NewName(call.args[3]))) {
    Reject("BUSYGROUP Consumer Group name already exists");
  }
  stream.Save();
  ConsumerGroup group(stream, call.args[3]);
  group.SetPlace(place, options.read);
  group.Save();
  call.reply.Ok();
}

void SetId(const Call& call) {
  const PlaceOptions options = ParseOptions(call, /*creates=*/false);
  MessageStream stream = OpenStream(call);
  ConsumerGroup group = OpenGroupOfSubcommand(call, stream);
  group.SetPlace(call.args[4] == "$" ? stream.state().last : IdOrEndArg(call.args[4]),
                 options.read);
  group.Save();
  call.reply.Ok();
}

void Destroy(const Call& call) {
  MessageStream stream = OpenStream(call);
  std::optional<ConsumerGroup> group = ConsumerGroup::Find(stream, call.args[3]);
  if (group) group->Destroy();
  call.reply.Integer(group.has_value());
}

void CreateConsumer(const Call& call) {
  MessageStream stream = OpenStream(call);
  ConsumerGroup group = OpenGroupOfSubcommand(call, stream);
  const bool is_new = !group.HasConsumer(NewName(call.args[4]));
  if (is_new) group.NoteSeen(call.args[4], StampOfNow(call.data.time()));
  group.Save();
  call.reply.Integer(is_new);
}

void DeleteConsumer(const Call& call) {
  MessageStream stream = OpenStream(call);
  ConsumerGroup group = OpenGroupOfSubcommand(call, stream);
  call.reply.Integer(group.DeleteConsumer(call.args[4]));
  group.Save();
}

}  // namespace

Commands GroupCommands() {
  using enum Access;
  constexpr Command::Keys kKey = kKeyOfSubcommand;
  return {
      GroupWithKey("xgroup"),
      {"xgroup|create", "key group id|$ [MKSTREAM] [ENTRIESREAD count]", -5, kReadWrite, kKey,
       Create},
      {"xgroup|setid", "key group id|$ [ENTRIESREAD count]", -5, kReadWrite, kKey, SetId},
      {"xgroup|destroy", "key group", 4, kReadWrite, kKey, Destroy},
      {"xgroup|createconsumer", "key group consumer", 5, kReadWrite, kKey, CreateConsumer},
      {"xgroup|delconsumer", "key group consumer", 5, kReadWrite, kKey, DeleteConsumer},
      AtOnce("xgroup|help", "", 2, kReadOnly, ReplyHelp),
  };
}

}  // namespace harbor::resp
