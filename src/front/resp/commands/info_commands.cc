// Commands that describe the server: INFO, CONFIG GET, COMMAND and TIME.

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>

#include "core/system/host_port.h"
#include "front/resp/jobs/values.h"
#include "front/resp/session/client.h"

namespace harbor::resp {
namespace {

// Bounds the work and the reply of commands that take a list of names.
constexpr size_t kMaxNames = 256;

Args NamesFrom(Args args, size_t first) {
  if (args.size() - first > kMaxNames) Reject("ERR at most {} names at a time", kMaxNames);
  return args.subspan(first);
}

std::string_view RoleName(Role role) {
  return role == Role::kPrimary ? "primary" : role == Role::kStandby ? "standby" : "deposed";
}

std::vector<std::pair<std::string_view, std::string>> InfoSections(const Client& client) {
  const Node& node = client.node;
  const RespCounters& counters = node.counters;
  const Settings& settings = node.view().settings;
  return {
      {"Server", fmt::format("redis_version:{}\r\nharbor_version:{}\r\nredis_mode:cluster\r\n"
                             "uptime_in_seconds:{}\r\n",
                             kRedisVersion, HARBOR_VERSION, (Now() - node.started) / 1s)},
      {"Clients", fmt::format("connected_clients:{}\r\nblocked_clients:{}\r\n"
                              "maxclients:{}\r\nclient_buffer_bytes:{}\r\n",
                              node.clients.size(), counters.blocked, node.options.max_clients,
                              node.jobs->used_bytes())},
      {"Persistence", "loading:0\r\n"},
      {"Stats", fmt::format("total_connections_received:{}\r\ntotal_commands_processed:{}\r\n"
                            "total_net_input_bytes:{}\r\ntotal_net_output_bytes:{}\r\n"
                            "rejected_connections:{}\r\ntotal_error_replies:{}\r\n",
                            counters.connections_accepted, counters.commands, counters.bytes_in,
                            counters.bytes_out, counters.connections_refused, counters.errors)},
      {"Replication", "role:master\r\nconnected_slaves:0\r\n"},
      {"Cluster", "cluster_enabled:1\r\n"},
      {"Harbor",
       fmt::format("harbor_cluster:{}\r\nharbor_role:{}\r\nharbor_logs:{}\r\n"
                   "harbor_user_confirms:{:d}\r\nharbor_user_follows:{:d}\r\n"
                   "harbor_branch:{}\r\n",
                   settings.name, node.branch() ? "branch" : RoleName(settings.role.shown()),
                   node.view().log_count(), client.confirms, client.follows,
                   node.branch() ? node.branch()->name : "")},
  };
}

void Info(Client& client, Args args, Reply& reply) {
  const Args names = NamesFrom(args, 1);
  std::string text;
  for (const auto& [title, body] : InfoSections(client)) {
    const auto selects = [section = Lower(title)](BytesView name) {
      return Is(name, section) || Is(name, "all") || Is(name, "default") || Is(name, "everything");
    };
    if (!names.empty() && std::ranges::none_of(names, selects)) continue;
    text += fmt::format("{}# {}\r\n{}", text.empty() ? "" : "\r\n", title, body);
  }
  reply.Verbatim(text);
}

void ConfigGet(Client& client, Args args, Reply& reply) {
  const RespOptions& options = client.node.options;
  std::vector<std::pair<std::string_view, std::string>> settings = {
      {"save", ""},
      {"appendonly", "yes"},
      {"appendfsync", "always"},
      {"cluster-enabled", "yes"},
      {"databases", "1"},
      {"maxmemory-policy", "noeviction"},
      {"maxclients", fmt::to_string(options.max_clients)},
      {"proto-max-bulk-len", fmt::to_string(options.sizes.value)},
      {"timeout", fmt::to_string(options.idle_timeout / 1s)},
  };
  std::erase_if(settings, [&](const auto& setting) {
    return std::ranges::none_of(NamesFrom(args, 2), [&](BytesView pattern) {
      return GlobMatches(Lower(PatternArg(pattern)), setting.first);
    });
  });
  reply.Map(settings.size());
  for (const auto& [name, value] : settings) {
    reply.Pair(name, value);
  }
}

int64_t NextTimeUs(Node& node) {
  ShownTime& time = node.jobs->scripts.shown_time();
  const WallMs date_ms = node.router.Date();
  time.NotePresent(date_ms);
  return time.NextUs(date_ms);
}

void Time(Client& client, Args /*args*/, Reply& reply) {
  ReplyTime(NextTimeUs(client.node), reply);
}

Task<> TimeAfterOthers(Client& client, Args args, Reply& reply) {
  co_return Time(client, args, reply);
}

void TimeInLog(const Call& call) {
  ReplyTime(call.scripts.shown_time().NextUs(call.data.time().Date()), call.reply);
}

// The earlier commands may show a time too, so it must not run before them.
const Command& ChooseTime(Client& client, Args args) {
  static const Command kInLog{.name = "time", .arity = 1, .on_keys = TimeInLog};
  static const Command kAfterOthers{.name = "time", .arity = 1, .alone = TimeAfterOthers};
  if (!client.multi) return client.pipeline.queues_idle() ? ResolveCommand(args) : kAfterOthers;
  if (!client.multi->slot && !client.multi->has_script) {
    client.multi->shows_time = true;
    return ResolveCommand(args);
  }
  NextTimeUs(client.node);  // The answer is no earlier than this, though a standby's log is.
  return kInLog;
}

void ReplyRole(Client& client, Args /*args*/, Reply& reply) {
  const Settings& settings = client.node.view().settings;
  if (settings.TakesWrites()) {
    reply.Array(3);
    reply.Bulk("master");
    reply.Integer(0);
    return reply.Array(0);
  }
  const SlotMap* primary = KeepsFollowers(settings) ? nullptr : client.node.primary_site.Map();
  const HostPort address =
      primary ? ParseHostPort(primary->OwnerOf(/*slot=*/0).client_address) : HostPort{};
  reply.Array(5);
  reply.Bulk("slave");
  reply.Bulk(address.host);
  reply.Integer(address.port);
  reply.Bulk(primary ? "connected" : "connect");
  reply.Integer(0);
}

Task<> FindAndReplyRole(Client& client, Args args, Reply& reply) {
  co_await client.node.primary_site.AwaitSearch();
  ReplyRole(client, args, reply);
}

std::string_view FlagOf(const Command& command) {
  if (command.keys.counted) return "movablekeys";
  if (command.on_keys) return command.writes() ? "write" : "readonly";
  if (command.access == Access::kNone) return "no_auth";
  return command.access == Access::kAdmin ? "admin" : "stale";
}

void Describe(const Command& command, Reply& reply) {
  // go-redis before 9 speaks only RESP2, and refuses the fields that Redis 6 and 7 added.
  const bool brief = reply.protocol() == Protocol::kResp2;
  reply.Array(brief ? 6 : 10);
  reply.Bulk(command.name);
  reply.Integer(command.arity);
  reply.Set(1 + (command.may_block != nullptr) + (command.keys.find != nullptr));
  reply.Status(FlagOf(command));
  if (command.may_block) reply.Status("blocking");
  if (command.keys.find) reply.Status("movablekeys");
  reply.Integer(command.keys.first);
  reply.Integer(command.keys.last);
  reply.Integer(command.keys.step);
  if (brief) return;
  reply.Set(0);  // ACL categories.
  reply.Set(0);  // Tips.
  reply.Set(0);  // Key specifications.
  reply.Array(command.subcommands.size());
  for (const Command& subcommand : command.subcommands) {
    Describe(subcommand, reply);
  }
}

// The commands that a request names, with null for unknown ones, or else all.
std::vector<const Command*> Named(Args args) {
  std::vector<const Command*> commands;
  if (args.size() > 2) {
    std::ranges::transform(NamesFrom(args, 2), std::back_inserter(commands), FindCommand);
    return commands;
  }
  for (const Command& command : CommandTable()) {
    commands.push_back(&command);
  }
  return commands;
}

void CommandInfo(Client& /*client*/, Args args, Reply& reply) {
  const std::vector<const Command*> commands = Named(args);
  reply.Array(commands.size());
  for (const Command* command : commands) {
    command ? Describe(*command, reply) : reply.Nil();
  }
}

std::string Synopsis(const Command& command) {
  std::string text = boost::to_upper_copy(std::string(command.name));
  std::ranges::replace(text, '|', ' ');
  return command.usage.empty() ? text : fmt::format("{} {}", text, command.usage);
}

void CommandDocs(Client& /*client*/, Args args, Reply& reply) {
  std::vector<const Command*> commands = Named(args);
  std::erase(commands, nullptr);
  reply.Map(commands.size());
  for (const Command* command : commands) {
    reply.Bulk(command->name);
    reply.Map(2);
    reply.Pair("summary", Synopsis(*command));
    reply.Pair("group", command->group);
  }
}

void CommandCount(Client& /*client*/, Args /*args*/, Reply& reply) {
  reply.Integer(CommandTable().size());
}

void CommandGetKeys(Client& /*client*/, Args args, Reply& reply) {
  const Args request = args.subspan(2);
  const Command* command = FindCommandOf(request);
  if (command == nullptr) Reject("ERR Invalid command specified");
  if (command->keys.first == 0 && !command->keys.counted && !command->keys.find) {
    Reject("ERR The command has no key arguments");
  }
  if (!command->Takes(request.size())) {
    Reject("ERR Invalid number of arguments specified for command");
  }
  std::vector<BytesView> keys;
  command->ForEachKey(request, [&](BytesView key) { keys.push_back(key); });
  reply.Array(keys.size());
  for (const BytesView key : keys) {
    reply.Bulk(key);
  }
}

}  // namespace

void ReplyHelp(Client& /*client*/, Args args, Reply& reply) {
  const Commands& subcommands = FindCommand(args[0])->subcommands;
  reply.Array(subcommands.size());
  for (const Command& subcommand : subcommands) {
    reply.Status(Synopsis(subcommand));
  }
}

Commands InfoCommands() {
  using enum Access;
  return {
      AtOnce("info", "[section ...]", -1, kReadOnly, Info),
      {.name = "time", .arity = 1, .at_once = Time, .choose = ChooseTime},
      {"role", "", 1, kReadOnly, {}, nullptr, ReplyRole, FindAndReplyRole},
      Group("config"),
      AtOnce("config|get", "pattern [pattern ...]", -3, kReadOnly, ConfigGet),
      AtOnce("config|help", "", 2, kReadOnly, ReplyHelp),
      AtOnce("command", "[subcommand [argument ...]]", -1, kReadOnly, CommandInfo),
      AtOnce("command|count", "", 2, kReadOnly, CommandCount),
      AtOnce("command|info", "[name ...]", -2, kReadOnly, CommandInfo),
      AtOnce("command|docs", "[name ...]", -2, kReadOnly, CommandDocs),
      AtOnce("command|getkeys", "command [argument ...]", -3, kReadOnly, CommandGetKeys),
      AtOnce("command|help", "", 2, kReadOnly, ReplyHelp),
  };
}

}  // namespace harbor::resp
