#include "core/system/direct_file.h"

#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include "core/system/asio_loop.h"
#include "core/system/posix_disk.h"
#include "testkit/fakes/test_support.h"

namespace harbor {
namespace {

constexpr size_t kPage = SyncedFile::kPageBytes;

void WriteAndReadBack() {
  const ScratchFolder scratch;
  AsioLoop loop;
  PosixDisk disk(scratch / "data");
  const auto plain = disk.Open("file", true);
  plain->Write(0, Bytes(2 * kPage, '-'));
  for (const char fill : {'a', 'b'}) {
    const auto file = disk.OpenSynced("file");
    loop.Run(file->Write(kPage, Bytes(2 * kPage + 1, fill)));
    loop.Run(file->Write(2 * kPage, "xy"));
    EXPECT_EQ(plain->Read(0, 9 * kPage), Bytes(kPage, '-') + Bytes(kPage, fill) + "xy" +
                                             Bytes(kPage - 2, '\0') + fill +
                                             Bytes(kPage - 1, '\0'));
  }
}

// As many containers do. It holds for this thread, and those that it starts.
bool Forbid(uint32_t call) {
  std::array<sock_filter, 4> steps = {
      {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
       BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, call, 0, 1),
       BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EPERM),
       BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
  const sock_fprog program{steps.size(), steps.data()};
  return prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 &&
         prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) == 0;
}

TEST(DirectFile, WritesWholePagesOverAndPastTheEnd) { WriteAndReadBack(); }

// No power cut that a test can make shows this, since those keep what a disk has in its own cache.
TEST(DirectFile, EachWriteThatPassesTheCacheIsAlsoSynced) {
  const ScratchFolder scratch;
  PosixDisk disk(scratch / "data");
  disk.Open("file", true);
  const auto file = disk.OpenSynced("file");
  size_t direct = 0;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    std::error_code ignored;
    if (!std::filesystem::equivalent(entry, scratch / "data/file", ignored)) continue;
    const int flags = fcntl(std::stoi(entry.path().filename()), F_GETFL);
    if ((flags & O_DIRECT) == 0) continue;
    ++direct;
    EXPECT_EQ(flags & O_DSYNC, O_DSYNC);
  }
  if (direct == 0) GTEST_SKIP() << "this file system has no direct writes";
}

// The system counts a block for the thread that took it through the file system, which may wait for
// a stalled disk on the way.
TEST(DirectFile, TheLoopsThreadDoesNoPartOfAWrite) {
  const auto blocks_written = [] {
    rusage usage{};
    getrusage(RUSAGE_THREAD, &usage);
    return usage.ru_oublock;
  };
  const ScratchFolder scratch;
  AsioLoop loop;
  PosixDisk disk(scratch / "data");
  const auto plain = disk.Open("file", true);
  plain->Write(0, Bytes(kPage, '-'));
  plain->Sync();
  const auto file = disk.OpenSynced("file");
  const auto before = blocks_written();
  for (int i = 0; i < 20; ++i) {
    loop.Run(file->Write(0, "x"));
  }
  EXPECT_EQ(blocks_written(), before);
}

TEST(DirectFile, WorksWhereIoUringIsForbidden) {
  for (const uint32_t call : {SYS_io_uring_setup, SYS_io_uring_enter}) {
    std::jthread([call] {
      if (!Forbid(call)) GTEST_SKIP() << "this system has no seccomp";
      WriteAndReadBack();
    });
  }
}

}  // namespace
}  // namespace harbor
