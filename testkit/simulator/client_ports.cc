#include "testkit/simulator/client_ports.h"

#include "front/resp/fellow_ports.h"
#include "front/resp/session/session.h"
#include "node/requests/peer_catch_up.h"

namespace harbor::simulate {
namespace {

constexpr const char* kNames[] = {"plain", "confirming", "following", "when-available"};
constexpr BytesView kPassword = "secret";
// Of that password, with one round, since every process that starts has to check it.
constexpr std::string_view kPasswordHash =
    "pbkdf2-sha256:1:00000000000000000000000000000000:"
    "a0f0e61741c34aa36279dd8a411c6ca26a84ce284a983b43ba79caba8a5f26d0";

}  // namespace

Task<ClientPorts::Replies> ClientPorts::Exchange(Node& node, User user,
                                                 std::vector<load::Command> commands) {
  return node.machine.Call(Converse(node, user, std::move(commands)));
}

void ClientPorts::Join(Site& site) {
  for (Node& node : site.nodes()) {
    if (node.core != nullptr) node.machine.Spawn(JoinFellows(node));
  }
}

Task<> ClientPorts::JoinFellows(Node& node) {
  resp::Node& port = PortOf(node);
  if (port.scan_help.shown_here) co_return;
  auto fellows = std::make_unique<resp::FellowPorts>(node.core->cluster(), node.core->server());
  fellows->Connect(port, std::nullopt);
  node.machine.Own(std::move(fellows));
}

resp::Node& ClientPorts::PortOf(Node& node) {
  if (node.core == nullptr) Fail(Fault::kUnreachable, "{} is not running", node.name());
  if (const auto open = ports_[&node].lock()) return *open;
  const std::string hash(kPasswordHash);
  RespOptions options{
      .users = {{"plain", hash, Access::kAdmin},
                {"confirming", hash, Access::kAdmin, true},
                {"following", hash, Access::kAdmin, false, true},
                {"when-available", hash, Access::kAdmin, true, false, true}},
      .await_peer = std::bind_front(AwaitPeerCatchUp, std::ref(node.core->cluster())),
      .find_primary = std::bind_front(&Core::FindPrimaryMap, node.core)};
  ServePeerCatchUp(node.core->server(), node.core->logs());
  const auto port = std::make_shared<resp::Node>(node.core->logs(), std::move(options));
  node.machine.Own(std::make_unique<std::shared_ptr<resp::Node>>(port));
  ports_[&node] = port;
  return *port;
}

Task<ClientPorts::Replies> ClientPorts::Converse(Node& node, User user,
                                                 std::vector<load::Command> commands) {
  Bytes requests;
  load::AppendCommand(requests, {"AUTH", kNames[static_cast<size_t>(user)], kPassword});
  for (const load::Command& command : commands) {
    load::AppendCommand(requests, command);
  }
  bool has_work = true;
  Signal woken;
  resp::Session session(PortOf(node), "simulator", [&] {
    has_work = true;
    woken.Notify();
  });
  session.Feed(requests);
  session.EndInput();
  Bytes received;
  while (!session.finished()) {
    if (!has_work) co_await woken.Wait();
    has_work = false;
    session.Step();
    const Bytes output = session.TakeOutput();
    session.OutputSent();
    has_work |= !output.empty();
    received += output;
  }
  BytesView rest = received;
  HARBOR_CHECK(load::TakeReply(rest).value().IsStatus("OK"));
  Replies replies;
  while (std::optional<load::Reply> reply = load::TakeReply(rest)) {
    replies.push_back(std::move(*reply));
  }
  HARBOR_CHECK(rest.empty());
  co_return replies;
}

}  // namespace harbor::simulate
