#pragma once

#include <array>
#include <list>

#include "core/runtime/future.h"

namespace harbor {

// Decides whose turn it is on a disk. Commits never wait. Reads have slots of their own. The bulk
// priorities share a few slots by weight, counted in bytes, so the lowest still gets its floor.
class DiskScheduler {
 public:
  // Runs `work` off the loop in its turn. Throws kUnavailable if too much is waiting already.
  template <class Work>
  Task<ValueOf<std::invoke_result_t<Work&>>> Run(Priority priority, size_t bytes, Work work) {
    Ticket ticket(*this, priority, bytes);
    if (!ticket.running) co_await ticket.turn.Wait();
    co_return co_await Blocking(std::move(work));
  }

  // While commits are about, less bulk work is let in front of them on the device.
  void NoteCommit() { last_commit_ = Now(); }
  // Counts bytes that a client may be waiting for. Reads count by themselves.
  void NoteDemand(size_t bytes);
  // Whether those have lately been more than a trickle.
  bool busy() const;

 private:
  // A place in a queue and then a slot, for as long as it exists.
  struct Ticket {
    Ticket(DiskScheduler& scheduler, Priority priority, size_t bytes);
    ~Ticket();

    DiskScheduler& scheduler;
    Priority priority;
    size_t bytes;
    bool running = false;
    Signal turn;
    std::list<Ticket*>::iterator place;
  };

  struct Queue {
    std::list<Ticket*> waiting;
    size_t waiting_bytes = 0;
    size_t running = 0;
    uint64_t clock = 0;  // Bytes served, divided by the weight. The bulk queue behind goes next.
  };

  Queue& QueueOf(Priority priority) { return queues_[Raw(priority)]; }
  void StartWhatFits();
  void StartFirst(Queue& queue);

  std::array<Queue, Raw(Priority::kScrub) + 1> queues_;
  uint64_t bulk_clock_ = 0;
  std::optional<Instant> last_commit_;
  Instant trickle_ends_{};  // When a trickle would have met the demand so far.
};

}  // namespace harbor
