// CPU and latency of a synced 1 KB append to a file that was written beforehand, one each
// millisecond.
//   g++ -O2 -std=c++20 append.cc -o append -luring;  ./append FILE MODE
// Modes: idle (only the pacing), handoff (as Harbor), inline, direct, uring-linked, uring-direct.
// "cores" is all non-idle time of our cores, so that it includes the kernel's workers.
#include <fcntl.h>
#include <liburing.h>
#include <sched.h>
#include <sys/eventfd.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <condition_variable>
#include <fstream>
#include <thread>
#include <vector>

constexpr int kAppends = 3000, kBytes = 1024;

double CoresUs() {
  cpu_set_t ours;
  sched_getaffinity(0, sizeof ours, &ours);
  std::ifstream file("/proc/stat");
  double busy =
      CPU_COUNT(&ours) * (std::chrono::steady_clock::now().time_since_epoch().count() / 1e3);
  for (std::string line; getline(file, line);) {
    int cpu;
    double idle, iowait;
    if (line[3] != ' ' &&
        sscanf(line.c_str(), "cpu%d %*f %*f %*f %lf %lf", &cpu, &idle, &iowait) == 3 &&
        CPU_ISSET(cpu, &ours))
      busy -= (idle + iowait) * 1e4;
  }
  return busy;
}

int main(int, char** argv) {
  const std::string mode = argv[2];
  alignas(4096) static char block[4096];
  int fd = open(argv[1], O_RDWR | O_CREAT | O_TRUNC, 0600);
  for (int i = 0; i < kAppends; ++i)
    (void)!write(fd, block, sizeof block);
  fsync(fd);
  if (mode.ends_with("direct")) {
    posix_fadvise(fd, 0, 0, POSIX_FADV_DONTNEED);
    fd = open(argv[1], O_RDWR | O_DIRECT | O_DSYNC);
  }
  io_uring ring;
  if (io_uring_queue_init(8, &ring, IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN) < 0)
    return puts("no io_uring");

  off_t at = 0;
  const auto write_and_sync = [&] { (void)!pwrite(fd, block, kBytes, at), fdatasync(fd); };
  std::mutex mutex;
  std::condition_variable wake;
  bool due = false;
  const int done = eventfd(0, 0);
  std::thread([&] {
    for (std::unique_lock lock(mutex);; due = false) {
      wake.wait(lock, [&] { return due; });
      write_and_sync();
      eventfd_write(done, 1);
    }
  }).detach();

  std::vector<double> took;
  rusage before, after;
  getrusage(RUSAGE_SELF, &before);
  const double cores_before = CoresUs();
  for (int i = 0; i < kAppends; ++i, at += kBytes) {
    usleep(700);
    const auto start = std::chrono::steady_clock::now();
    if (mode == "inline") write_and_sync();
    if (mode == "direct" && pwrite(fd, block, kBytes, at) != kBytes)
      return puts("direct write failed");
    if (mode == "handoff") {
      mutex.lock(), due = true, mutex.unlock();
      wake.notify_one();
      eventfd_t count;
      eventfd_read(done, &count);
    }
    if (mode.starts_with("uring")) {
      const int steps = mode == "uring-linked" ? 2 : 1;
      io_uring_sqe* entry = io_uring_get_sqe(&ring);
      io_uring_prep_write(entry, fd, block, kBytes, at);
      if (steps == 2) {
        entry->flags |= IOSQE_IO_LINK;
        io_uring_prep_fsync(io_uring_get_sqe(&ring), fd, IORING_FSYNC_DATASYNC);
      }
      io_uring_submit_and_wait(&ring, steps);
      for (int step = 0; step < steps; ++step) {
        io_uring_cqe* result;
        if (io_uring_wait_cqe(&ring, &result) || result->res < 0) return puts("io_uring failed");
        io_uring_cqe_seen(&ring, result);
      }
    }
    took.push_back((std::chrono::steady_clock::now() - start).count() / 1e3);
  }
  const double cores = CoresUs() - cores_before;
  getrusage(RUSAGE_SELF, &after);
  const auto cpu = [](const rusage& u) {
    return (u.ru_utime.tv_sec + u.ru_stime.tv_sec) * 1e6 + u.ru_utime.tv_usec + u.ru_stime.tv_usec;
  };
  std::ranges::sort(took);
  printf("%-13s CPU: process %.1f us, cores %.1f us; switches %.1f; latency p50 %.0f p99 %.0f us\n",
         argv[2], (cpu(after) - cpu(before)) / kAppends, cores / kAppends,
         double(after.ru_nvcsw + after.ru_nivcsw - before.ru_nvcsw - before.ru_nivcsw) / kAppends,
         took[kAppends / 2], took[kAppends * 99 / 100]);
  unlink(argv[1]);
  fflush(stdout);
  _exit(0);
}
