#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "core/base/types.h"

namespace harbor {

// Gives each job a thread at once: the one idle for the shortest time, whose caches are warm, or
// else a new one. Thread-safe.
class ThreadPool {
 public:
  explicit ThreadPool(Duration idle_limit = 10s) : idle_limit_(idle_limit) {}
  // Waits for the jobs that are running.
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
  };

  void Work(Job job);

  const Duration idle_limit_;
  std::mutex mutex_;
  std::condition_variable thread_ended_;
  std::vector<std::shared_ptr<Worker>> idle_;
  size_t threads_ = 0;
  bool stopping_ = false;
};

}  // namespace harbor
