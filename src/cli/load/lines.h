#pragma once

#include <deque>
#include <map>
#include <span>

#include "cli/load/connection.h"

namespace harbor::load {

// A connection that the senders for several logs may share. Each gets the replies to its own
// commands. It closes when the last lets go.
class Line : public std::enable_shared_from_this<Line> {
 public:
  struct Sender {
    std::function<void(std::span<Reply>)> on_replies;
    std::function<void(const Error&)> on_failure;
    std::function<void()> on_sent;  // It may add more commands.
  };

  Line(boost::asio::io_context& io, const Credentials& credentials, std::string address);

  Connection& connection() { return connection_; }
  bool failed() const { return failed_; }
  // Replies to a sender that is gone are dropped.
  void Join(std::weak_ptr<Sender> sender);
  // For commands that it has just added to the output.
  void Expect(std::weak_ptr<Sender> sender, size_t replies);
  // Tells all senders, which must let go.
  void Abort(const Error& error);

 private:
  void Deliver(std::span<Reply> replies);
  void Refill();

  std::vector<std::weak_ptr<Sender>> senders_;
  std::deque<std::pair<std::weak_ptr<Sender>, size_t>> expected_;
  bool failed_ = false;
  Connection connection_;
};

// One thread's lines.
class Lines {
 public:
  // Senders with the same channel share a line to each server. Those with none have their own.
  using Channel = std::optional<uint32_t>;

  std::shared_ptr<Line> To(boost::asio::io_context& io, const Credentials& credentials,
                           std::string address, Channel channel);
  // The channel's line to the same server, in place of a sender's own. If there is none, `own`
  // becomes that.
  std::shared_ptr<Line> Share(std::shared_ptr<Line> own, uint32_t channel);
  // Sends what the shared ones have gathered.
  void Flush();

 private:
  std::map<std::pair<std::string, uint32_t>, std::weak_ptr<Line>> shared_;
};

}  // namespace harbor::load
