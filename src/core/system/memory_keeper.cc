#include "core/system/memory_keeper.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstring>

#include "core/base/error.h"
#include "core/base/types.h"

namespace harbor {
namespace {

alignas(16) std::array<char, 64 * kKiB> stack;
std::array<int, 2> pipe_ends;  // Nothing is written. The keeper waits for the pipe to close.

// It shares its parent thread's own variables too, which most of libc would change.
int KeepMemory(void* /*unused*/) {
  syscall(SYS_prctl, PR_SET_NAME, "harbor-memory");
  char byte = 0;
  if (syscall(SYS_dup3, pipe_ends[0], 0, 0) == 0 && syscall(SYS_close_range, 1, ~0U, 0) == 0) {
    syscall(SYS_read, 0, &byte, 1);
  }
  return 0;
}

}  // namespace

void StartMemoryKeeper() {
  if (pipe2(pipe_ends.data(), O_CLOEXEC) != 0) {
    Fail(Fault::kIo, "cannot make a pipe: {}", std::strerror(errno));
  }
  // It must run none of this process's handlers.
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  const pid_t keeper = clone(KeepMemory, stack.data() + stack.size(), CLONE_VM, nullptr);
  const int error = errno;
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
  close(pipe_ends[0]);
  if (keeper < 0) Fail(Fault::kIo, "cannot start a process: {}", std::strerror(error));
}

}  // namespace harbor
