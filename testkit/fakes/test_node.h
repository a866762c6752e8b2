#pragma once

// A node with a few methods, for tests of the real network.

#include "core/system/asio_loop.h"
#include "core/system/tls_network.h"
#include "testkit/fakes/test_support.h"

namespace harbor {

struct Echo {
  using Reply = Bytes;
  static constexpr std::string_view kMethod = "test.echo";
  Bytes text;
  HARBOR_FIELDS(text);
};

struct MirrorEcho : Echo {
  static constexpr std::string_view kMethod = "mirror.echo";
};

// Answers once the node's `release` is notified.
struct Hold : Echo {
  static constexpr std::string_view kMethod = "test.hold";
};

struct TestNode {
  TestNode(AsioLoop& loop, TlsFiles files, const Address& bind = "127.0.0.1:0")
      : credentials(std::move(files)), network(loop, credentials) {
    port = network.Listen(bind);
    address = fmt::format("127.0.0.1:{}", port);
    server.Handle<Echo>([this](Echo request) { return Answer(std::move(request), false); });
    server.Handle<MirrorEcho>([this](Echo request) { return Answer(std::move(request), false); });
    server.Handle<Hold>([this](Echo request) { return Answer(std::move(request), true); });
    network.Serve(&server);
  }

  Task<Bytes> Answer(Echo request, bool hold) {
    started.push_back(request.text.substr(0, 16));
    if (hold) co_await release.Wait();
    if (request.text == "fail") Fail(Fault::kFenced, "as asked");
    ++finished;
    co_return std::move(request.text);
  }

  std::vector<Bytes> started;
  size_t finished = 0;
  Signal release;
  uint16_t port;
  Address address;
  RpcServer server;
  TlsCredentials credentials;
  TlsNetwork network;
};

constexpr CallOptions kPatient{.timeout = 60s};

}  // namespace harbor
