#pragma once

#include <map>

#include "core/runtime/loop.h"
#include "front/resp/guards/expected_writes.h"
#include "front/resp/jobs/request_list.h"

namespace harbor::resp {

// One connection's writes that were just refused. A library may send them again unseen, and its
// caller would take a wait that it had sent behind them to cover that.
//
// A like write may be another caller's, so it passes for the retry only after MOVED and NOSCRIPT,
// which correct clients meet in every takeover, and at the first use of a script.
class RefusedWrites {
 public:
  // A wait that arrives so long after a refusal has left was not sent together with the write.
  static constexpr Duration kMemory = 1s;

  // From the mildest to the worst.
  enum class Fate : uint8_t { kRan, kRedirected, kUnknownScript, kRefused };
  // kRan for an error that no library retries.
  static Fate FateOf(std::string_view error);

  // Is told each key of each write that is noted.
  using Observer = std::function<void(LogId, BytesView key, Fate)>;
  void Observe(Observer observer, const ExpectedWrites& expected) {
    observer_ = std::move(observer);
    expected_ = &expected;
  }

  // If so, a write that succeeds is no retry, and need not be noted.
  bool empty() const { return writes_.empty() && (expected_ == nullptr || expected_->empty()); }
  // These ignore what does not write.
  void Note(LogId log, const Command& command, Args args, Fate fate);
  void Note(LogId log, const RequestList& list, const RequestList::Request& request, Fate fate);
  void Note(LogId log, const RequestList& list, Fate fate);

  // How much of the connection's replies has been asked for, and has left, in any one unit.
  void NoteReplies(uint64_t expected, uint64_t sent);
  // The client has been sent all of its replies, and has begun no other request. Only what follows
  // can be a retry: a like write that came sooner is another write.
  void NotePause();

  // Time here is only that in which the node awaits a new request. While it is behind with the
  // client's input, what it reads next may have been sent at any time.
  void SetListening(bool listening);
  Duration listened() const;

  // Of those that may have been sent with a wait that arrived then: in one log, or all.
  struct Earlier {
    // kRedirected only if each one's MOVED had left by then.
    Fate worst = Fate::kRan;
    Duration remembered_for{};  // Of those whose refusal has left.
  };
  Earlier Before(Duration wait_arrived, std::optional<LogId> log = {}) const;

 private:
  // Refusals of writes that are alike.
  struct Alike {
    size_t count = 0;
    size_t before_pause = 0;
    Fate worst = Fate::kRan;
    // Of the last.
    std::optional<uint64_t> reply_end;
    std::optional<Duration> sent_at;

    bool ForgottenBy(Duration time) const { return sent_at && *sent_at + kMemory <= time; }
  };

  std::map<std::pair<LogId, size_t>, Alike> writes_;  // By log and hash.
  Observer observer_;
  const ExpectedWrites* expected_ = nullptr;
  bool all_sent_ = true;
  Duration listened_{};
  std::optional<Instant> listening_since_;
};

}  // namespace harbor::resp
