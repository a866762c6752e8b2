#include "cli/load/lines.h"

#include <algorithm>
#include <utility>

namespace harbor::load {

Line::Line(boost::asio::io_context& io, const Credentials& credentials, std::string address)
    : connection_(io, credentials, std::move(address),
                  {.on_replies = [this](std::vector<Reply>& replies) { Deliver(replies); },
                   .on_failure = [this](const Error& error) { Abort(error); },
                   .on_sent = [this] { Refill(); }}) {}

void Line::Join(std::weak_ptr<Sender> sender) {
  std::erase_if(senders_, [](const auto& one) { return one.expired(); });
  senders_.push_back(std::move(sender));
}

void Line::Expect(std::weak_ptr<Sender> sender, size_t replies) {
  expected_.emplace_back(std::move(sender), replies);
}

void Line::Abort(const Error& error) {
  const std::shared_ptr<Line> self = shared_from_this();
  failed_ = true;
  for (const std::weak_ptr<Sender>& one : std::exchange(senders_, {})) {
    if (const std::shared_ptr<Sender> sender = one.lock()) sender->on_failure(error);
  }
}

void Line::Deliver(std::span<Reply> replies) {
  const std::shared_ptr<Line> self = shared_from_this();
  while (!replies.empty()) {
    if (expected_.empty())
      Fail(Fault::kCorrupt, "a reply to no command: {}", replies[0].Describe());
    const std::shared_ptr<Sender> sender = expected_.front().first.lock();
    const size_t count = std::min(expected_.front().second, replies.size());
    expected_.front().second -= count;
    if (expected_.front().second == 0) expected_.pop_front();
    if (sender) sender->on_replies(replies.first(count));
    replies = replies.subspan(count);
  }
  connection_.Flush();
}

// They take turns to be first, since one large request can fill the output.
void Line::Refill() {
  if (!senders_.empty()) std::ranges::rotate(senders_, senders_.begin() + 1);
  for (const std::weak_ptr<Sender>& one : senders_) {
    if (const std::shared_ptr<Sender> sender = one.lock()) sender->on_sent();
  }
  connection_.Flush();
}

std::shared_ptr<Line> Lines::To(boost::asio::io_context& io, const Credentials& credentials,
                                std::string address, Channel channel) {
  if (!channel) return std::make_shared<Line>(io, credentials, std::move(address));
  std::weak_ptr<Line>& known = shared_[{address, *channel}];
  std::shared_ptr<Line> line = known.lock();
  if (!line || line->failed()) known = line = To(io, credentials, std::move(address), {});
  return line;
}

std::shared_ptr<Line> Lines::Share(std::shared_ptr<Line> own, uint32_t channel) {
  std::weak_ptr<Line>& known = shared_[{own->connection().address(), channel}];
  if (std::shared_ptr<Line> line = known.lock(); line && !line->failed()) return line;
  known = own;
  return own;
}

void Lines::Flush() {
  for (const auto& [to, known] : shared_) {
    if (const std::shared_ptr<Line> line = known.lock()) line->connection().Flush();
  }
}

}  // namespace harbor::load
