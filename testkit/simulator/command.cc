#include "testkit/simulator/command.h"

#include "core/runtime/promise.h"
#include "testkit/simulator/console.h"

namespace harbor::simulate {

class Command::Connection final : public Network, public MetaStore {
 public:
  Connection(Command& command, Site& site)
      : console(site.name(), *this, *this, CommandCeiling(site)),
        command_(command),
        machine_(site.admin()) {
    console.SetKeys(KeysOfCommand(site));
  }

  Future<Bytes> Send(const Callee& to, std::string_view method, Bytes body,
                     CallOptions options) override {
    return Start(calls_, SendInTurn(to, std::string(method), std::move(body), options));
  }
  void Serve(RpcServer* /*server*/) override {}

  Task<Outcome> Commit(Transaction transaction) override {
    co_await command_.Step();
    Outcome outcome = co_await machine_.meta().Commit(std::move(transaction));
    co_await command_.Step();
    co_return outcome;
  }

  Task<Changes> Watch(std::string prefix, Revision since) override {
    co_await command_.Step();
    Changes changes = co_await machine_.meta().Watch(std::move(prefix), since);
    co_await command_.Step();
    co_return changes;
  }

  harbor::Site console;

 private:
  Task<Bytes> SendInTurn(Callee to, std::string method, Bytes body, CallOptions options) {
    co_await command_.Step();
    co_return co_await machine_.network().Send(to, method, std::move(body), options).Get();
  }

  Command& command_;
  sim::Machine& machine_;
  Scope calls_;
};

Command::Command(Verb verb, size_t steps_before_suspension)
    : verb_(std::move(verb)), steps_left_(steps_before_suspension) {
  scope_.Spawn(Run());
}

Command::~Command() = default;

harbor::Site& Command::Open(Site& site) {
  return connections_.emplace_back(std::make_unique<Connection>(*this, site))->console;
}

void Command::Resume(size_t steps_before_suspension) {
  steps_left_ = steps_before_suspension;
  resumed_.Notify();
}

Task<> Command::Step() {
  while (steps_left_ == 0) {
    co_await resumed_.Wait();
  }
  --steps_left_;
}

Task<> Command::Run() { outcome_ = co_await Try(verb_(*this)); }

}  // namespace harbor::simulate
