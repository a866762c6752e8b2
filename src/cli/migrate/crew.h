#pragma once

#include <deque>
#include <future>

#include "cli/migrate/copier.h"

namespace harbor::migrate {

// Copiers on threads of their own. A key always goes to the same one, so its reads and writes keep
// their order. Any call may throw what a copier has thrown, and the crew is then of no more use.
class Crew {
 public:
  // `on_wait` is called often while a call waits, and may throw.
  Crew(CopyContext context, std::function<void()> on_wait);
  ~Crew();

  // Waits while the copiers have enough to do. All keys up to a Finish have one occasion.
  void Add(Bytes key, Occasion occasion);
  void Finish();
  std::vector<Bytes> FindChangedStreams();

 private:
  struct Worker;

  void Send(Worker& worker);
  void Start(Worker& worker, std::function<void()> work);
  void WaitForAllBut(size_t count);

  const bool spreads_neighbours_;
  const std::function<void()> on_wait_;
  std::stop_source stop_;
  Occasion occasion_{};
  std::vector<std::unique_ptr<Worker>> workers_;
  std::deque<std::future<void>> running_;
};

}  // namespace harbor::migrate
