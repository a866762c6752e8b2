#include "cluster/etcd/etcd_flags.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <sstream>

#include "cluster/members/records/meta_store.h"
#include "core/base/slots.h"

namespace harbor {
namespace {

using Release = std::array<int, 3>;

// Before these, a lone member answers a write before it has synced it (etcd's issue 14370).
constexpr Release kOldest{3, 4, 21};
constexpr Release kOldestOf35{3, 5, 5};
// It gave the experimental flags their plain names, and 3.7 knows only those.
constexpr Release kRenamed{3, 6, 0};

Release ParseRelease(const std::string& printed) {
  std::istringstream words(printed);
  std::string name;
  std::string label;
  Release release{};
  char dot = 0;
  if (!(words >> name >> label >> release[0] >> dot >> release[1] >> dot >> release[2])) {
    Fail(Fault::kIo, "etcd --version printed \"{}\"", printed);
  }
  return release;
}

std::string AskVersion(std::string program) {
  std::array<int, 2> ends{};
  HARBOR_CHECK(pipe2(ends.data(), O_CLOEXEC) == 0);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, ends[1], STDOUT_FILENO);
  std::string flag = "--version";
  const std::array<char*, 3> argv{program.data(), flag.data(), nullptr};
  pid_t child = 0;
  const int error = posix_spawnp(&child, argv[0], &actions, nullptr, argv.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  close(ends[1]);
  if (error == 0) waitpid(child, nullptr, 0);
  std::string printed(kKiB, '\0');
  printed.resize(std::max<ssize_t>(read(ends[0], printed.data(), printed.size()), 0));
  close(ends[0]);
  if (error != 0) {
    Fail(Fault::kIo, "cannot run etcd (Debian's package is etcd-server): {}", std::strerror(error));
  }
  return printed;
}

}  // namespace

std::vector<std::string> EtcdFlagsFor(const std::string& program) {
  return EtcdFlagsForVersion(AskVersion(program));
}

std::vector<std::string> EtcdFlagsForVersion(const std::string& printed) {
  const Release release = ParseRelease(printed);
  const Release oldest = release < Release{3, 5, 0} ? kOldest : kOldestOf35;
  if (release < oldest) {
    Fail(Fault::kRefused, "etcd {} is too old, and can lose writes; Harbor needs {} or later",
         fmt::join(release, "."), fmt::join(oldest, "."));
  }
  const std::string lead = release < kRenamed ? "--experimental-" : "--";
  std::vector<std::string> flags = {
      // `harbor recover` names each log and each node in one transaction.
      fmt::format("--max-txn-ops={}", 4 * kSlots),
      // etcd 3.4.23 would commit a request of 10 MiB, and then fail to read its own log at start.
      fmt::format("--max-request-bytes={}", MetaStore::kMaxTransactionBytes),
      // Below full width a pointer holds up to 768 KiB, and past its quota etcd stays read-only.
      fmt::format("--quota-backend-bytes={}", 8 * kGiB),
      // Nodes take silence on a watch to mean that the member is gone.
      lead + "watch-progress-notify-interval=1s",
      // A member with several addresses may call from one that its certificate does not name.
      lead + "peer-skip-client-san-verification",
  };
  if (release < kRenamed) {
    // Later releases have these as their defaults.
    flags.insert(flags.end(), {"--pre-vote", "--snapshot-count=10000", "--logger=zap"});
  }
  return flags;
}

}  // namespace harbor
