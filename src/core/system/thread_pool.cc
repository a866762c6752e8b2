#include "core/system/thread_pool.h"

#include <utility>

namespace harbor {

ThreadPool::~ThreadPool() {
  std::unique_lock lock(mutex_);
  stopping_ = true;
  for (const auto& worker : idle_) {
    worker->wake.notify_one();
  }
  thread_ended_.wait(lock, [this] { return threads_ == 0; });
  if (last_ended_.joinable()) last_ended_.join();
}

void ThreadPool::Run(std::function<void()> work, std::function<void()> report) {
  Job job{std::move(work), std::move(report)};
  std::unique_lock lock(mutex_);
  if (idle_.empty()) {
    if (threads_ == most_threads_) return waiting_.push_back(std::move(job));
    const auto fresh = std::make_shared<Worker>();
    fresh->thread = std::thread(&ThreadPool::Work, this, fresh, std::move(job));
    ++threads_;
    return;
  }
  const std::shared_ptr<Worker> worker = std::move(idle_.back());
  idle_.pop_back();
  worker->next = std::move(job);
  lock.unlock();
  worker->wake.notify_one();
}

size_t ThreadPool::threads() {
  const std::lock_guard lock(mutex_);
  return threads_;
}

void ThreadPool::Work(const std::shared_ptr<Worker>& self, Job job) {
  while (true) {
    job.work();
    {
      const std::lock_guard lock(mutex_);
      if (waiting_.empty()) {
        idle_.push_back(self);
      } else {
        self->next = std::move(waiting_.front());
        waiting_.pop_front();
      }
    }
    job.report();
    job = {};

    std::unique_lock lock(mutex_);
    self->wake.wait_for(lock, idle_limit_, [&] { return self->next.work || stopping_; });
    if (!self->next.work) {
      std::erase(idle_, self);
      --threads_;
      std::thread earlier = std::exchange(last_ended_, std::move(self->thread));
      thread_ended_.notify_all();
      lock.unlock();
      if (earlier.joinable()) earlier.join();
      return;
    }
    job = std::exchange(self->next, {});
  }
}

}  // namespace harbor
