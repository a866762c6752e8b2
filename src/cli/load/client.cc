#include "cli/load/client.h"

#include <boost/asio/io_context.hpp>

#include "cli/load/clock.h"

namespace harbor::load {

Client::Client(Credentials credentials)
    : credentials_(std::move(credentials)), io_(std::make_unique<boost::asio::io_context>(1)) {}

Client::~Client() = default;

Connection& Client::Connect(const std::string& address) {
  Connection::Handlers handlers;
  handlers.on_ready = [this, address] { exchange_.sent |= address == calling_; };
  handlers.on_replies = [this, address](std::vector<Reply>& replies) {
    if (address != calling_) Fail(Fault::kCorrupt, "a reply to no command");
    std::ranges::move(replies, std::back_inserter(exchange_.replies));
  };
  handlers.on_failure = [this, address](const Error& error) {
    if (address == calling_) exchange_.failure = error;
    connections_.erase(address);
  };
  return connections_.try_emplace(address, *io_, credentials_, address, handlers).first->second;
}

void Client::Prepare(const std::vector<std::string>& addresses) {
  for (const std::string& address : addresses) {
    Connect(address);
  }
  io_->restart();
  io_->poll();
}

Client::Exchange Client::Send(const std::string& address, BytesView commands, size_t count,
                              Duration patience) {
  // Notice connections that closed while idle, so that they cause no unknown outcome.
  io_->restart();
  io_->poll();
  Connect(address);
  last_address_ = address;
  return Continue(commands, count, patience);
}

Client::Exchange Client::Continue(BytesView commands, size_t count, Duration patience) {
  const std::string& address = last_address_;
  Connection& connection = connections_.at(address);
  io_->restart();
  calling_ = address;
  exchange_ = {.sent = connection.ready()};
  connection.output() += commands;
  connection.Flush();

  Instant deadline = Now() + patience;
  while (exchange_.replies.size() < count && !exchange_.failure) {
    const size_t before = exchange_.replies.size();
    if (io_->run_one_until(deadline) == 0) {
      exchange_.failure = Error(
          Fault::kTimeout, fmt::format("{}: no answer in {:g} s", address, ToSeconds(patience)));
      connections_.erase(address);
    }
    if (exchange_.replies.size() > before) deadline = Now() + patience;
  }
  calling_.clear();
  return std::move(exchange_);
}

Reply Client::Call(const std::string& address, const Command& command, Duration patience) {
  Bytes encoded;
  AppendCommand(encoded, command);
  Exchange exchange = Send(address, encoded, 1, patience);
  if (exchange.replies.empty()) throw *exchange.failure;
  return std::move(exchange.replies[0]);
}

}  // namespace harbor::load
