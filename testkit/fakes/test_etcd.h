#pragma once

// A real etcd on loopback, for tests.

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <fstream>

#include "cluster/etcd/etcd_flags.h"
#include "core/runtime/promise.h"
#include "core/system/posix_disk.h"
#include "core/system/tls_channel.h"
#include "testkit/fakes/test_support.h"

namespace harbor {

// Runs what `start` yields again and again, until it succeeds or a minute has passed.
template <class Start>
auto InsistOn(AsioLoop& loop, Start start) -> decltype(loop.Run(start())) {
  for (const Instant deadline = Now() + 60s;; loop.Run(Pause(20ms))) {
    auto result = loop.Run(Try(start()));
    if (result.ok() || Now() > deadline) return std::move(*result);
  }
}

class TestEtcd {
 public:
  TestEtcd(AsioLoop& loop, const TlsFiles& files, size_t members) : files_(files) {
    using boost::asio::ip::tcp;
    std::vector<tcp::acceptor> held;
    const auto free_address = [&] {
      held.emplace_back(loop.context(), tcp::endpoint(boost::asio::ip::address_v4::loopback(), 0));
      return fmt::format("127.0.0.1:{}", held.back().local_endpoint().port());
    };
    for (size_t index = 0; index < members; ++index) {
      members_.push_back({free_address(), "https://" + free_address()});
    }
    held.clear();
    for (size_t index = 0; index < members; ++index) {
      Start(index);
    }
  }

  ~TestEtcd() {
    for (size_t index = 0; index < members_.size(); ++index) {
      Kill(index);
    }
  }

  std::vector<std::string> endpoints() const {
    std::vector<std::string> all;
    for (const Member& member : members_) {
      all.push_back(member.client);
    }
    return all;
  }

  void Start(size_t index) {
    std::vector<std::string> words = CommandLine(index);
    std::vector<char*> arguments;
    for (std::string& word : words) {
      arguments.push_back(word.data());
    }
    arguments.push_back(nullptr);
    members_[index].pid = fork();
    HARBOR_CHECK(members_[index].pid >= 0);
    if (members_[index].pid > 0) return;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    dup2(open("/dev/null", O_WRONLY), STDERR_FILENO);
    closefrom(STDERR_FILENO + 1);
    execvp("etcd", arguments.data());
    _exit(EXIT_FAILURE);
  }

  void Kill(size_t index) {
    if (members_[index].pid == 0) return;
    kill(members_[index].pid, SIGKILL);
    waitpid(std::exchange(members_[index].pid, 0), nullptr, 0);
  }

  void Pause(size_t index) {
    kill(members_[index].pid, SIGSTOP);
    waitpid(members_[index].pid, nullptr, WUNTRACED);
  }
  void Resume(size_t index) { kill(members_[index].pid, SIGCONT); }
  std::filesystem::path FolderOf(size_t index) const { return folder_ / std::to_string(index); }
  void Wipe(size_t index) { std::filesystem::remove_all(FolderOf(index)); }

  // For a stopped member, and revisions below 128. Its database has the key, and then the revisions
  // of its creation and of its last change.
  void FalsifyRevision(size_t index, const std::string& key, int64_t created, int64_t from,
                       int64_t to) const {
    const Bytes head = key + Bytes{'\x10', static_cast<char>(created), '\x18'};
    const auto path = FolderOf(index) / "member/snap/db";
    const Bytes stored = ReadWholeFile(path);
    const Bytes sought = head + static_cast<char>(from);
    size_t place = stored.find(sought);
    HARBOR_CHECK(place != Bytes::npos);
    for (; place != Bytes::npos; place = stored.find(sought, place + 1)) {
      std::fstream(path)
          .seekp(static_cast<int64_t>(place + head.size()))
          .put(static_cast<char>(to));
    }
  }

 private:
  struct Member {
    std::string client;
    std::string peer_url;
    pid_t pid = 0;
  };

  std::vector<std::string> CommandLine(size_t index) const {
    std::vector<std::string> cluster;
    for (const Member& member : members_) {
      cluster.push_back(fmt::format("{}={}", cluster.size(), member.peer_url));
    }
    const Member& member = members_[index];
    std::vector<std::string> words{"etcd",
                                   "--name=" + std::to_string(index),
                                   "--data-dir=" + FolderOf(index).string(),
                                   fmt::format("--initial-cluster={}", fmt::join(cluster, ",")),
                                   "--listen-client-urls=https://" + member.client,
                                   "--advertise-client-urls=https://" + member.client,
                                   "--listen-peer-urls=" + member.peer_url,
                                   "--initial-advertise-peer-urls=" + member.peer_url};
    std::ranges::move(EtcdFlagsFor("etcd"), std::back_inserter(words));
    for (const std::string side : {"--", "--peer-"}) {
      words.push_back(side + "client-cert-auth");
      words.push_back(side + "cert-file=" + files_.certificate.string());
      words.push_back(side + "key-file=" + files_.key.string());
      words.push_back(side + "trusted-ca-file=" + files_.authority.string());
    }
    return words;
  }

  const TlsFiles files_;
  ScratchFolder folder_;
  std::vector<Member> members_;
};

}  // namespace harbor
