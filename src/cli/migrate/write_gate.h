#pragma once

#include <future>

#include "cli/migrate/saved_closing.h"
#include "cli/migrate/source.h"
#include "cli/migrate/watchdog.h"

namespace harbor::migrate {

// Stops the writes of a Redis or Valkey. A pause holds them, and ends by itself. Closing refuses
// them for good, by demanding more replicas than any server has. Replicas are closed too, since a
// failover would otherwise undo that.
//
// Invariant: when a pause's time is up, the gate has been kept closed or is being reopened,
// whatever the calling thread is waiting for. If this process is killed or stopped, a Watchdog
// reopens it.
class WriteGate {
 public:
  // Throws kRefused, having changed nothing, if the source's primaries would not allow these calls.
  WriteGate(Source& source, const std::vector<std::string>& replicas);
  ~WriteGate();

  // `watchdog` are the arguments that start one.
  void Pause(Duration length, const std::vector<std::string>& watchdog);
  // These two yield false, and do nothing, if the time is up.
  bool Close();
  bool KeepClosed();
  // Whether Close has succeeded, and there is still time.
  bool is_closed();
  // Lifts a closed gate's pause just to look these keys up, which removes those that have expired.
  void RemoveExpired(const std::vector<Bytes>& keys);
  // Undoes all of those, and yields the command that is still owed to each server that did not
  // obey.
  std::map<std::string, load::Command> Reopen();
  // For a gate that is kept closed. Has each server save that, if it can.
  std::map<std::string, SavedClosing> Save();

  // All that it closes.
  std::vector<std::string> addresses() const;
  // What an operator would send to each in place of Reopen.
  std::string ReopeningCommand() const;

 private:
  enum class State : uint8_t { kOpen, kPaused, kClosed, kKeptClosed };
  struct Server;
  using Calls = std::vector<std::future<void>>;

  void Add(const load::Credentials& credentials, const std::string& address, bool is_primary);
  Calls StartOnEach(const std::function<void(Server&)>& call);
  // If the state is still `from`, makes it `to` and waits for the calls.
  bool Advance(State from, State to, const std::function<void(Server&)>& call);
  void ReopenWhenTimeIsUp(const std::stop_token& stop, Instant at);
  // Needs the mutex.
  void StartToReopen();

  const load::Router& router_;
  std::vector<std::unique_ptr<Server>> servers_;
  std::mutex mutex_;
  State state_ = State::kOpen;
  Instant pause_ends_at_;
  Calls reopening_;
  Calls unpausing_;
  std::optional<Watchdog> watchdog_;
  std::jthread timer_;
};

}  // namespace harbor::migrate
