#include "cli/migrate/write_gate.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

#include "cli/load/clock.h"
#include "core/base/slots.h"

namespace harbor::migrate {
namespace {

constexpr const char* kReplicas = "min-replicas-to-write";
constexpr const char* kTooMany = "1000000";
// While this is 0, the other has no effect.
constexpr const char* kLag = "min-replicas-max-lag";

constexpr const char* kRemedy =
    "use --follow alone, stop the source's writers yourself, and then press Ctrl-C";

load::Command PauseCommand(Instant end) {
  const auto left = std::chrono::ceil<std::chrono::milliseconds>(end - load::Now());
  return {"CLIENT", "PAUSE", std::to_string(std::max(left, 0ms).count()), "WRITE"};
}

bool Succeeds(std::future<void>& call) try {
  call.get();
  return true;
} catch (const Error&) {
  return false;
}

}  // namespace

// Each has its own thread and connection. So its commands keep their order, and one that is stalled
// keeps no other closed.
struct WriteGate::Server {
  Server(const load::Credentials& credentials, std::string at, bool leads)
      : address(std::move(at)), is_primary(leads), client(credentials) {}

  load::Reply Send(const load::Command& command) { return Demand(client, address, command); }

  void PauseUntil(Instant end) {
    if (is_primary) Send(PauseCommand(end));
  }

  void Unpause() {
    if (is_primary) client.Call(address, {"CLIENT", "UNPAUSE"}, kSourcePatience);
  }

  void Reopen() { Insist(client, address, reopening); }

  const std::string address;
  const bool is_primary;
  load::Client client;
  load::Command reopening;
  boost::asio::thread_pool thread{1};
};

WriteGate::WriteGate(Source& source, const std::vector<std::string>& replicas) try
    : router_(source.router()) {
  if (source.is_harbor()) Fail(Fault::kRefused, "no client can stop a Harbor cluster's writes");
  for (const std::string& shard : source.shards()) {
    Add(source.router().credentials(), shard, /*is_primary=*/true);
  }
  for (const std::string& replica : replicas) {
    try {
      Add(source.router().credentials(), replica, /*is_primary=*/false);
    } catch (const Error&) {
      // It takes no writes now. The caller can tell from `addresses` that it stays open.
    }
  }
} catch (const Error& error) {
  if (error.fault() == Fault::kRefused)
    Fail(Fault::kRefused, "cannot cut over, since {}; {}", error.what(), kRemedy);
}

WriteGate::~WriteGate() = default;

void WriteGate::Add(const load::Credentials& credentials, const std::string& address,
                    bool is_primary) {
  auto server = std::make_unique<Server>(credentials, address, is_primary);
  const Bytes replicas = server->Send({"CONFIG", "GET", kReplicas}).At(1).text;
  const Bytes lag = server->Send({"CONFIG", "GET", kLag}).At(1).text;
  server->Send({"CONFIG", "SET", kReplicas, replicas});
  server->PauseUntil(load::Now());
  server->reopening = {"CONFIG", "SET", kReplicas, replicas, kLag, lag};
  servers_.push_back(std::move(server));
}

void WriteGate::Pause(Duration length, const std::vector<std::string>& watchdog) {
  timer_ = {};
  HARBOR_CHECK(state_ == State::kOpen);
  Watchdog::Orders orders{.password = router_.credentials().password, .pause = length};
  for (const auto& server : servers_) {
    orders.reopenings[server->address] = server->reopening;
  }
  watchdog_.emplace(watchdog, orders);
  state_ = State::kPaused;
  pause_ends_at_ = load::Now() + length;
  watchdog_->Arm();
  // A little early, so that the writes that were held are then taken, and not refused.
  timer_ = std::jthread(std::bind_front(&WriteGate::ReopenWhenTimeIsUp, this),
                        pause_ends_at_ - length / 20);
  Advance(State::kPaused, State::kPaused,
          [end = pause_ends_at_](Server& one) { one.PauseUntil(end); });
}

bool WriteGate::Close() {
  return Advance(State::kPaused, State::kClosed,
                 [](Server& one) { one.Send({"CONFIG", "SET", kReplicas, kTooMany, kLag, "10"}); });
}

bool WriteGate::KeepClosed() {
  const auto require_closed = [](Server& one) {
    if (one.Send({"CONFIG", "GET", kReplicas}).At(1).text != kTooMany)
      Fail(Fault::kUnavailable, "{} was reopened during the cutover", one.address);
  };
  Advance(State::kClosed, State::kClosed, require_closed);
  const std::lock_guard lock(mutex_);
  if (state_ != State::kClosed) return false;
  watchdog_.reset();
  // This process may have been stopped for so long that the watchdog acted.
  if (load::Now() >= pause_ends_at_) return false;
  state_ = State::kKeptClosed;
  unpausing_ = StartOnEach(&Server::Unpause);
  return true;
}

// It is one pipeline, so that the writes that are held stay so.
void WriteGate::RemoveExpired(const std::vector<Bytes>& keys) {
  Advance(State::kClosed, State::kClosed, [this, keys, end = pause_ends_at_](Server& one) {
    if (!one.is_primary) return;
    std::vector<load::Command> commands = {load::Command{"CLIENT", "UNPAUSE"}};
    for (const Bytes& key : keys) {
      if (router_.Owner(SlotOf(key)) == one.address) commands.push_back({"TYPE", key});
    }
    commands.push_back(PauseCommand(end));
    Bytes encoded;
    for (const load::Command& command : commands) {
      load::AppendCommand(encoded, command);
    }
    const auto exchange = one.client.Send(one.address, encoded, commands.size(), kSourcePatience);
    if (exchange.failure) throw Error(*exchange.failure);
  });
}

bool WriteGate::is_closed() {
  const std::lock_guard lock(mutex_);
  return state_ == State::kClosed;
}

std::map<std::string, load::Command> WriteGate::Reopen() {
  timer_ = {};
  const std::lock_guard lock(mutex_);
  if (state_ != State::kOpen) StartToReopen();
  for (const std::future<void>& call : unpausing_) {
    call.wait();
  }
  Calls calls = std::exchange(reopening_, {});
  std::map<std::string, load::Command> owed;
  for (size_t i = 0; i < calls.size(); ++i) {
    if (!Succeeds(calls[i])) owed[servers_[i]->address] = servers_[i]->reopening;
  }
  watchdog_.reset();
  return owed;
}

std::map<std::string, SavedClosing> WriteGate::Save() {
  std::map<std::string, SavedClosing> saved;
  for (const auto& server : servers_) {
    saved.try_emplace(server->address);
  }
  Calls calls = StartOnEach(
      [&saved](Server& one) { saved.at(one.address) = SaveClosing(one.client, one.address); });
  std::ranges::for_each(calls, Succeeds);
  return saved;
}

std::vector<std::string> WriteGate::addresses() const {
  std::vector<std::string> all(servers_.size());
  std::ranges::transform(servers_, all.begin(), &Server::address);
  return all;
}

// If an earlier cutover closed the source, Reopen leaves it so.
std::string WriteGate::ReopeningCommand() const {
  load::Command command = servers_[0]->reopening;
  std::ranges::replace(command, Bytes(kTooMany), "0");
  return fmt::to_string(fmt::join(command, " "));
}

WriteGate::Calls WriteGate::StartOnEach(const std::function<void(Server&)>& call) {
  Calls calls;
  for (const auto& server : servers_) {
    std::packaged_task<void()> task([call, &one = *server] { call(one); });
    calls.push_back(task.get_future());
    boost::asio::post(server->thread, [task = std::move(task)]() mutable { task(); });
  }
  return calls;
}

bool WriteGate::Advance(State from, State to, const std::function<void(Server&)>& call) {
  std::unique_lock lock(mutex_);
  if (state_ != from) return false;
  state_ = to;
  Calls calls = StartOnEach(call);
  lock.unlock();
  std::ranges::for_each(calls, &std::future<void>::get);
  return true;
}

void WriteGate::ReopenWhenTimeIsUp(const std::stop_token& stop, Instant at) {
  std::unique_lock lock(mutex_);
  std::condition_variable_any().wait_for(lock, stop, at - load::Now(), [] { return false; });
  if (state_ == State::kPaused || state_ == State::kClosed) StartToReopen();
}

void WriteGate::StartToReopen() {
  if (watchdog_) watchdog_->StopTiming();
  const bool was_closed = std::exchange(state_, State::kOpen) != State::kPaused;
  if (was_closed) reopening_ = StartOnEach(&Server::Reopen);
  // A pause ends by itself, so it is no matter if this fails.
  unpausing_ = StartOnEach(&Server::Unpause);
}

}  // namespace harbor::migrate
