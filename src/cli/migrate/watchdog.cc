#include "cli/migrate/watchdog.h"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "cli/load/clock.h"
#include "cli/migrate/server_info.h"
#include "core/base/pack.h"

namespace harbor::migrate {
namespace {

constexpr Duration kGrace = 1s;
constexpr size_t kMostMessageBytes = 64 * kKiB;
constexpr BytesView kSignal = "!";

// The messages are Terms, so many Reopenings, and then a signal for each of Arm and StopTiming.
using Terms = std::tuple<std::string, int64_t, size_t>;
using Reopening = std::pair<std::string, load::Command>;

// Empty once the import is gone.
Bytes Receive() {
  Bytes message(kMostMessageBytes, '\0');
  message.resize(std::max<ssize_t>(recv(STDIN_FILENO, message.data(), message.size(), 0), 0));
  return message;
}

// Yields an errno. In a session of its own, it is spared the signals for the import's group.
int Spawn(std::vector<std::string> arguments, int input, pid_t& process) {
  arguments.insert(arguments.begin(), "harbor");
  std::vector<char*> words(arguments.size() + 1);
  std::ranges::transform(arguments, words.begin(), [](std::string& one) { return one.data(); });
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, input, STDIN_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);
  const int error =
      posix_spawn(&process, "/proc/self/exe", &actions, &attributes, words.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  return error;
}

}  // namespace

Watchdog::Watchdog(std::vector<std::string> arguments, const Orders& orders)
    : pause_(orders.pause) {
  int ends[2] = {-1, -1};
  const int error = socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends) == 0
                        ? Spawn(std::move(arguments), ends[1], process_)
                        : errno;
  socket_ = ends[0];
  close(ends[1]);
  if (error != 0) {
    close(socket_);
    Fail(Fault::kIo, "cannot start the cutover's watchdog: {}",
         std::generic_category().message(error));
  }
  Send(Pack(Terms{orders.password, (pause_ + kGrace) / 1ms + 1, orders.reopenings.size()}));
  for (const auto& [address, command] : orders.reopenings) {
    Send(Pack(Reopening{address, command}));
  }
}

Watchdog::~Watchdog() {
  // A command that it left unanswered might take effect after a later closing.
  if (load::Now() < acts_at_) kill(process_, SIGKILL);
  waitpid(process_, nullptr, 0);
  close(socket_);
}

void Watchdog::Arm() {
  acts_at_ = load::Now() + pause_ + kGrace;
  Send(kSignal);
}

void Watchdog::StopTiming() {
  if (load::Now() >= acts_at_) return;
  acts_at_ = Instant::max();
  Send(kSignal);
}

void Watchdog::Send(BytesView bytes) const {
  send(socket_, bytes.data(), bytes.size(), MSG_NOSIGNAL);
}

void RunWatchdog(const std::function<load::Credentials(std::string password)>& credentials_for) {
  // A service manager sends this to both processes, and then kills the import alone.
  std::signal(SIGTERM, SIG_IGN);
  std::signal(SIGPIPE, SIG_IGN);
  const auto [password, wait_ms, count] = Unpack<Terms>(Receive());
  std::vector<Reopening> reopenings(count);
  std::ranges::generate(reopenings, [] { return Unpack<Reopening>(Receive()); });
  if (Receive().empty()) return;
  pollfd input{STDIN_FILENO, POLLIN, 0};
  for (int limit_ms = static_cast<int>(wait_ms); poll(&input, 1, limit_ms) != 0; limit_ms = -1) {
    if (Receive().empty()) break;
  }
  const load::Credentials credentials = credentials_for(password);
  const auto reopen = [&credentials](const Reopening& reopening) {
    load::Client client(credentials);
    try {
      Insist(client, reopening.first, reopening.second);
      client.Call(reopening.first, {"CLIENT", "UNPAUSE"}, kSourcePatience);
      spdlog::warn("the import did not finish its cutover, so {} has been reopened",
                   reopening.first);
    } catch (const Error& error) {
      spdlog::warn("a server of the source may still refuse writes: {}", error.what());
    }
  };
  std::vector<std::jthread> threads;
  for (const Reopening& reopening : reopenings) {
    threads.emplace_back(reopen, reopening);
  }
}

}  // namespace harbor::migrate
