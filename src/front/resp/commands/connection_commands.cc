#include <algorithm>
#include <utility>

#include "front/resp/jobs/values.h"
#include "front/resp/session/client.h"

namespace harbor::resp {
namespace {

constexpr size_t kMaxLabelBytes = kKiB;

void Ok(Client& /*client*/, Args /*args*/, Reply& reply) { reply.Ok(); }
void Echo(Client& /*client*/, Args args, Reply& reply) { reply.Bulk(args[1]); }

void Ping(Client& /*client*/, Args args, Reply& reply) { ReplyPing(args, reply); }

void Quit(Client& client, Args /*args*/, Reply& reply) {
  client.quitting = true;
  reply.Ok();
}

void Reset(Client& client, Args /*args*/, Reply& reply) {
  client.Reset();
  reply.Status("RESET");
}

void Select(Client& /*client*/, Args args, Reply& reply) {
  const int64_t database = IntegerArg(args[1]);
  if (!std::in_range<int32_t>(database)) {
    Reject("ERR value is out of range, value must between -2147483648 and 2147483647");
  }
  if (database != 0) Reject("ERR SELECT is not allowed in cluster mode");
  reply.Ok();
}

// Text that CLIENT LIST will show, so it must not be able to pass for another field or line.
std::string LabelArg(BytesView text, std::string_view what) {
  if (!std::ranges::all_of(text, [](char c) { return c >= '!' && c <= '~'; })) {
    Reject("ERR {} cannot contain spaces, newlines or special characters.", what);
  }
  if (text.size() > kMaxLabelBytes) Reject("ERR {} cannot exceed 1 KiB", what);
  return std::string(text);
}

Task<> LogIn(Client& client, BytesView name, BytesView password) {
  Authenticator& authenticator = client.node.authenticator;
  if (!authenticator.required() && name == "default") co_return;
  const std::optional<User> user = co_await authenticator.Check(name, password, client.address);
  if (!user) {
    ++client.node.counters.failed_logins;
    Reject("WRONGPASS invalid username-password pair or user is disabled.");
  }
  client.user = user->name;
  client.access = user->access;
  client.confirms = user->confirms;
  client.may_be_alone = user->may_be_alone;
  client.follows = user->follows;
}

// A primary with no lease seems dead to such a user. After an error, libraries would stay here.
bool IsTurnedAway(Client& client) {
  if (!client.follows || !client.node.router.LacksLease()) return false;
  client.quitting = true;
  return true;
}

void StayLocal(Client& client, Args /*args*/, Reply& reply) {
  client.follows = false;
  reply.Ok();
}

Task<> Auth(Client& client, Args args, Reply& reply) {
  if (args.size() > 3) RejectSyntax();
  if (args.size() == 2 && !client.node.authenticator.required()) {
    Reject(
        "ERR AUTH <password> called without any password configured for the default user. "
        "Are you sure your configuration is correct?");
  }
  co_await LogIn(client, args.size() == 3 ? args[1] : "default", args.back());
  if (!IsTurnedAway(client)) reply.Ok();
}

Protocol ProtocolArg(BytesView text) {
  const std::optional<int64_t> version = ParseInteger(text);
  if (!version) Reject("ERR Protocol version is not an integer or out of range");
  if (version != 2 && version != 3) Reject("NOPROTO unsupported protocol version");
  return static_cast<Protocol>(*version);
}

Task<> Hello(Client& client, Args args, Reply& reply) {
  const Protocol protocol = args.size() > 1 ? ProtocolArg(args[1]) : client.protocol;
  std::string name = client.name;
  Args login;
  for (size_t i = 2; i < args.size(); ++i) {
    if (Is(args[i], "auth") && i + 2 < args.size()) {
      login = args.subspan(i + 1, 2);
      i += 2;
    } else if (Is(args[i], "setname") && i + 1 < args.size()) {
      name = LabelArg(args[++i], "Client names");
    } else {
      Reject("ERR Syntax error in HELLO option '{}'", Quotable(args[i]));
    }
  }
  if (!login.empty()) co_await LogIn(client, login[0], login[1]);
  if (IsTurnedAway(client)) co_return;
  if (client.access == Access::kNone) {
    Reject("NOAUTH HELLO must come after AUTH, or carry it: HELLO 3 AUTH <user> <password>");
  }
  client.name = name;
  client.protocol = protocol;
  reply.set_protocol(protocol);
  reply.Map(7);
  reply.Pair("server", "redis");
  reply.Pair("version", kRedisVersion);
  reply.Pair("proto", Raw(protocol));
  reply.Pair("id", client.id);
  reply.Pair("mode", "cluster");
  reply.Pair("role", "master");
  reply.Bulk("modules");
  reply.Array(0);
}

void ClientId(Client& client, Args /*args*/, Reply& reply) { reply.Integer(client.id); }

void GetName(Client& client, Args /*args*/, Reply& reply) {
  client.name.empty() ? reply.Nil() : reply.Bulk(client.name);
}

void SetName(Client& client, Args args, Reply& reply) {
  client.name = LabelArg(args[2], "Client names");
  reply.Ok();
}

void SetInfo(Client& client, Args args, Reply& reply) {
  if (Is(args[2], "lib-name")) {
    client.library = LabelArg(args[3], "lib-name");
  } else if (Is(args[2], "lib-ver")) {
    client.library_version = LabelArg(args[3], "lib-ver");
  } else {
    Reject("ERR Unrecognized option '{}'", Quotable(args[2]));
  }
  reply.Ok();
}

std::string Describe(const Client& client) {
  const int64_t queued = client.multi ? client.multi->commands.requests().size() : -1;
  const size_t multi_bytes = client.multi ? client.multi->commands.bytes() : 0;
  const size_t requests = client.pipeline.request_bytes();
  const size_t replies = client.pipeline.reply_bytes();
  // Libraries demand all of Redis's numbers, even of things that Harbor lacks.
  return fmt::format(
      "id={} addr={} name={} age={} idle={} flags={} db=0 sub=0 psub=0 multi={} qbuf={} "
      "qbuf-free=0 argv-mem=0 multi-mem={} obl=0 oll=0 omem={} tot-mem={} user={} resp={} "
      "lib-name={} lib-ver={}\n",
      client.id, client.address, client.name, (Now() - client.connected) / 1s,
      (Now() - client.last_input) / 1s, client.multi ? "x" : "N", queued, requests, multi_bytes,
      replies, requests + multi_bytes + replies, client.user, Raw(client.protocol), client.library,
      client.library_version);
}

void ClientInfo(Client& client, Args /*args*/, Reply& reply) { reply.Verbatim(Describe(client)); }

void ClientList(Client& client, Args /*args*/, Reply& reply) {
  std::string text;
  for (const auto& [id, other] : client.node.clients) {
    text += Describe(*other);
  }
  reply.Verbatim(text);
}

bool FilterMatches(const Client& client, BytesView filter, BytesView value) {
  if (Is(filter, "id")) return static_cast<uint64_t>(IntegerArg(value)) == client.id;
  if (Is(filter, "addr")) return value == client.address;
  if (Is(filter, "user")) return value == client.user;
  RejectSyntax();
}

void ClientKill(Client& client, Args args, Reply& reply) {
  int64_t killed = 0;
  for (const auto& [id, other] : client.node.clients) {
    if (!FilterMatches(*other, args[2], args[3]) || other == &client) continue;
    other->kill();
    ++killed;
  }
  reply.Integer(killed);
}

Command EvenInMulti(Command command) {
  command.steers_multi = true;
  return command;
}

}  // namespace

Commands ConnectionCommands() {
  using enum Access;
  return {
      ChangingNode(AtOnce("harbor.local", "", 1, kReadOnly, StayLocal)),
      Alone("hello", "[2|3 [AUTH user password] [SETNAME name]]", -1, kNone, Hello),
      Alone("auth", "[user] password", -2, kNone, Auth),
      EvenInMulti(AtOnce("quit", "", -1, kNone, Quit)),
      EvenInMulti(AtOnce("reset", "", 1, kNone, Reset)),
      AtOnce("ping", "[message]", -1, kReadOnly, Ping),
      AtOnce("echo", "message", 2, kReadOnly, Echo),
      AtOnce("select", "0", 2, kReadOnly, Select),
      // Every node is a master, and slots move whole, so these three change nothing.
      AtOnce("readonly", "", 1, kReadOnly, Ok),
      AtOnce("readwrite", "", 1, kReadOnly, Ok),
      AtOnce("asking", "", 1, kReadOnly, Ok),
      Group("client"),
      AtOnce("client|id", "", 2, kReadOnly, ClientId),
      AtOnce("client|getname", "", 2, kReadOnly, GetName),
      ChangingNode(AtOnce("client|setname", "name", 3, kReadOnly, SetName)),
      ChangingNode(AtOnce("client|setinfo", "LIB-NAME|LIB-VER text", 4, kReadOnly, SetInfo)),
      AtOnce("client|info", "", 2, kReadOnly, ClientInfo),
      AtOnce("client|list", "", 2, kAdmin, ClientList),
      ChangingNode(AtOnce("client|kill", "ID|ADDR|USER value", 4, kAdmin, ClientKill)),
      AtOnce("client|help", "", 2, kReadOnly, ReplyHelp),
  };
}

}  // namespace harbor::resp
