#include "cli/migrate/changes.h"

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <list>

#include "cli/migrate/source_client.h"

namespace harbor::migrate {
namespace {

using load::Reply;
using NoteKey = std::function<void(const Bytes&)>;

constexpr const char* kChannel = "__redis__:invalidate";
constexpr Duration kPollGap = 20ms;
constexpr size_t kManyBytes = 64 * kMiB;
constexpr size_t kMostBytes = kGiB;
constexpr size_t kBytesPerKey = 80;

// A connection to each shard, which has its own invalidations sent to itself.
class Tracking {
 public:
  explicit Tracking(Source& source) {
    for (const std::string& shard : source.shards()) {
      load::Connection::Handlers handlers{
          .on_replies =
              [this](std::vector<Reply>& replies) {
                std::ranges::for_each(replies, std::bind_front(&Tracking::Hear, this));
              },
          .on_failure = [this](const Error& error) { failure_ = error; }};
      auto& connection =
          connections_.emplace_back(io_, source.router().credentials(), shard, handlers);
      Send(connection, {"CLIENT", "ID"});
      AwaitAnswers();
      Send(connection,
           {"CLIENT", "TRACKING", "ON", "BCAST", "REDIRECT", std::to_string(last_number_)});
      Send(connection, {"SUBSCRIBE", kChannel});
      AwaitAnswers();
    }
  }

  // A server reports a turn's changes at the end of that turn, so perhaps after an answer in it,
  // but before the next. One that cannot save its data would refuse a PING.
  int64_t Poll(const NoteKey& note) {
    note_ = note;
    is_polling_ = true;
    for (load::Connection& connection : connections_) {
      Send(connection, {"SUBSCRIBE", kChannel});
    }
    AwaitAnswers();
    return flushes_;
  }

 private:
  void Send(load::Connection& connection, const load::Command& command) {
    load::AppendCommand(connection.output(), command);
    connection.Flush();
    ++unanswered_;
  }

  void AwaitAnswers() {
    const auto give_up = std::chrono::steady_clock::now() + kSourcePatience;
    while (unanswered_ > 0 && !failure_) {
      if (io_.run_one_until(give_up) == 0) Fail(Fault::kTimeout, "the source does not answer");
    }
    if (failure_) throw Error(*failure_);
  }

  void Hear(const Reply& reply) {
    // A full Redis 8 refuses SUBSCRIBE. For a poll that is as good an answer as any.
    if (reply.IsError() && !(is_polling_ && reply.text.starts_with("OOM"))) {
      Fail(reply.MayPass() ? Fault::kUnavailable : Fault::kRefused,
           "it does not let CLIENT TRACKING report changes: {}", reply.Describe());
    }
    if (reply.items.empty() || reply.At(0).text != "message") {
      last_number_ = reply.integer;
      --unanswered_;
      return;
    }
    if (!reply.At(2).Is(Reply::Kind::kArray)) ++flushes_;
    for (const Reply& key : reply.At(2).items) {
      note_(key.text);
    }
  }

  boost::asio::io_context io_{1};
  std::list<load::Connection> connections_;
  NoteKey note_ = [](const Bytes&) {};
  bool is_polling_ = false;
  int64_t unanswered_ = 0;
  int64_t last_number_ = 0;
  int64_t flushes_ = 0;
  std::optional<Error> failure_;
};

class LogTails {
 public:
  explicit LogTails(Source& source) : client_(source) {
    for (const load::SlotRange& log : source.router().logs()) {
      ends_.push_back({log.first, {"HARBOR.POSITION", load::KeyInSlot("import:", log.first)}});
      eras_.push_back({log.first, {"HARBOR.ERA", load::KeyInSlot("import:", log.first)}});
    }
    era_ = client_.Ask(eras_[0]).text;
    read_through_ = Ends();
    // Only an admin may read a log, and that should not be found out after the copy.
    ReadPage(0, [](const Bytes&) {});
  }

  int64_t Poll(const NoteKey& note) {
    const std::vector<int64_t> ends = Ends();
    for (size_t log = 0; log < ends.size(); ++log) {
      if (ends[log] < read_through_[log])
        Fail(Fault::kUnavailable, "log {} of the source has gone back", log);
      while (read_through_[log] < ends[log] && ReadPage(log, note)) {
      }
    }
    RequireSameEra();
    return 0;  // Harbor has no flush.
  }

 private:
  // A log that has gone back can grow past its old end before the next poll, and a new connection
  // is not told of that. The copy may also have keys from entries that no poll has read yet.
  void RequireSameEra() {
    for (const Reply& reply : client_.Ask(eras_)) {
      if (reply.text != era_) {
        Fail(Fault::kUnavailable, "the source has changed its role, or has dropped writes");
      }
    }
  }

  std::vector<int64_t> Ends() {
    std::vector<int64_t> ends;
    for (const Reply& reply : client_.Ask(ends_)) {
      ends.push_back(reply.At(1).AsInteger());
    }
    return ends;
  }

  bool ReadPage(size_t log, const NoteKey& note) {
    const uint32_t slot = ends_[log].slot;
    const std::string number = std::to_string(log);
    const std::string from = std::to_string(read_through_[log] + 1);
    // The era guards against forks.
    const Reply page = client_.Ask(
        takes_tokens_ ? Question(slot, {"HARBOR.LOG", number, from, "4096", "AFTER", "0"})
                      : Question(slot, {"HARBOR.LOG", number, from, "4096"}));
    // Releases before 0.4.1 know none.
    if (takes_tokens_ && page.IsError() && page.text.starts_with("ERR wrong number")) {
      takes_tokens_ = false;
      return ReadPage(log, note);
    }
    if (page.IsError()) {
      Fail(page.IsRefusal() ? Fault::kRefused : Fault::kUnavailable,
           "the source answered HARBOR.LOG with {}", page.Describe());
    }
    const std::vector<Reply>& entries = (takes_tokens_ ? page.At(1) : page).items;
    for (const Reply& entry : entries) {
      read_through_[log] = entry.At(0).AsInteger();
      for (const Reply& effect : entry.At(2).items) {
        note(effect.At(1).text);
      }
    }
    return !entries.empty();
  }

  SourceClient client_;
  std::vector<Question> ends_;
  std::vector<Question> eras_;
  Bytes era_;
  bool takes_tokens_ = true;
  std::vector<int64_t> read_through_;
};

template <class Feed>
Changes::Poll PollOf(Source& source) {
  return std::bind_front(&Feed::Poll, std::make_shared<Feed>(source));
}

}  // namespace

Changes::Changes(Source& source)
    : poll_(source.is_harbor() ? PollOf<LogTails>(source) : PollOf<Tracking>(source)),
      listener_(std::bind_front(&Changes::Listen, this)) {}

bool Changes::are_many() const {
  const std::lock_guard lock(mutex_);
  return bytes_ >= kManyBytes || failure_;
}

std::unordered_set<Bytes> Changes::Take() {
  std::unique_lock lock(mutex_);
  polls_wanted_ = polls_begun_ + 2;
  moved_.notify_all();
  moved_.wait(lock, [this] { return failure_ || polls_ended_ >= polls_wanted_; });
  if (failure_) throw Error(*failure_);
  bytes_ = 0;
  return std::exchange(keys_, {});
}

void Changes::Listen(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (!stop.stop_requested() && !failure_) {
    ++polls_begun_;
    lock.unlock();
    std::optional<Error> failure;
    try {
      flushes_ = poll_(std::bind_front(&Changes::Add, this));
    } catch (const Error& error) {
      failure = error;
    }
    lock.lock();
    failure_ = failure;
    ++polls_ended_;
    moved_.notify_all();
    moved_.wait_for(lock, stop, kPollGap, [this] { return polls_begun_ < polls_wanted_; });
  }
}

void Changes::Add(const Bytes& key) {
  const std::lock_guard lock(mutex_);
  if (keys_.insert(key).second) bytes_ += kBytesPerKey + key.size();
  if (bytes_ > kMostBytes) Fail(Fault::kUnavailable, "the source changes faster than it is copied");
}

}  // namespace harbor::migrate
