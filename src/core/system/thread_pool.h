#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "core/base/types.h"

namespace harbor {

// Gives each job the thread that has been idle for the shortest time, whose caches are warm, or
// else a new one. Once `most_threads` are busy, jobs wait in order. Thread-safe.
class ThreadPool {
 public:
  explicit ThreadPool(size_t most_threads = 256, Duration idle_limit = 10s)
      : most_threads_(most_threads), idle_limit_(idle_limit) {}
  // Waits for the jobs that it has been given, and until all its threads have exited.
  ~ThreadPool();

  // The thread runs `work`, offers itself for the next job, and then runs `report`, which must not
  // block. So a job started because of the report finds that thread free.
  void Run(std::function<void()> work, std::function<void()> report);
  size_t threads();

 private:
  struct Job {
    std::function<void()> work;
    std::function<void()> report;
  };
  struct Worker {
    Job next;
    std::condition_variable wake;
    std::thread thread;
  };

  void Work(const std::shared_ptr<Worker>& self, Job job);

  const size_t most_threads_;
  const Duration idle_limit_;
  std::mutex mutex_;
  std::condition_variable thread_ended_;
  std::vector<std::shared_ptr<Worker>> idle_;
  std::deque<Job> waiting_;  // Empty while any thread is idle.
  size_t threads_ = 0;
  std::thread last_ended_;  // Each thread that ends joins the one before.
  bool stopping_ = false;
};

}  // namespace harbor
