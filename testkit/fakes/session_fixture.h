#pragma once

// For tests: sessions over fake logs, in simulated time.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <boost/algorithm/string/replace.hpp>

#include "front/resp/session/session.h"
#include "testkit/fakes/fake_logs.h"
#include "testkit/world/world.h"

namespace harbor::resp {

inline Bytes Encode(const std::vector<Bytes>& words) {
  Bytes request;
  Reply writer(request, Protocol::kResp2);
  writer.Array(words.size());
  for (const Bytes& word : words) {
    writer.Bulk(word);
  }
  return request;
}

// Drives a session as a socket would.
class Caller {
 public:
  Caller(sim::World& world, Node& node)
      : world_(world), session_(node, "test", [this] { Wake(); }) {}

  // Inline commands with ';' between them.
  void Send(std::string commands) { SendBytes(boost::replace_all_copy(commands + ";", ";", "\n")); }

  void SendBytes(BytesView bytes) {
    unsent_ += bytes;
    Wake();
    world_.RunFor(1ms);
  }

  // What has arrived since the last call, with a space for each line end.
  std::string Replies() {
    world_.RunFor(1ms);
    std::string text = boost::replace_all_copy(std::exchange(received, {}), "\r\n", " ");
    if (text.ends_with(' ')) text.pop_back();
    return text;
  }

  std::string Ask(std::string commands) {
    Send(std::move(commands));
    return Replies();
  }

  void SetReading(bool reading) {
    reading_ = reading;
    SendBytes("");
  }

  Session& session() { return session_; }
  size_t unsent_bytes() const { return unsent_.size() - sent_; }

  Bytes received;

 private:
  void Wake() {
    if (std::exchange(woken_, true)) return;
    Loop::current->Post([this, alive = std::weak_ptr(alive_)] {
      if (!alive.expired()) Turn();
    });
  }

  void Turn() {
    woken_ = false;
    session_.Step();
    if (const Bytes output = reading_ ? session_.TakeOutput() : ""; !output.empty()) {
      received += output;
      session_.OutputSent();
      Wake();
    }
    if (unsent_bytes() > 0 && session_.WantsInput()) {
      const BytesView part =
          BytesView(unsent_).substr(sent_, std::min(session_.InputRoom(), 64 * kKiB));
      session_.Feed(part);
      sent_ += part.size();
      Wake();
    }
  }

  sim::World& world_;
  Bytes unsent_;
  size_t sent_ = 0;
  bool reading_ = true;
  bool woken_ = false;
  std::shared_ptr<Done> alive_ = std::make_shared<Done>();
  Session session_;
};

class SessionTest : public testing::Test {
 protected:
  // The first use fixes `options`.
  Node& node() {
    if (!node_)
      node_.emplace(router, options).scan_help.shown_here = [this] { return ShownHere(); };
    return *node_;
  }
  Caller& Connect() { return callers_.emplace_back(world, node()); }

  sim::World world;
  FakeRouter router;
  // The other node's logs are always caught up.
  RespOptions options{.await_peer = [](std::string) -> Task<std::vector<Filter>> {
    co_return std::vector<Filter>(1);
  }};

 private:
  Task<std::vector<Truth>> ShownHere() {
    std::vector<Truth> shown;
    for (const LogId log : {LogId{0}, LogId{1}}) {
      shown.push_back(router.view().OwnerOf(log).node == router.self() ? Truth::kYes : Truth::kNo);
    }
    co_return shown;
  }

  std::optional<Node> node_;
  std::list<Caller> callers_;
};

}  // namespace harbor::resp
