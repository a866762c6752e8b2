#pragma once

#include <array>
#include <list>

#include "core/runtime/future.h"
#include "core/runtime/pace.h"

namespace harbor {

// Decides whose turn it is on a disk. Commits never wait. Reads have slots of their own. The bulk
// priorities share a few slots by weight, counted in bytes, so the lowest still gets its floor.
class DiskScheduler {
  struct Ticket;

 public:
  using Slot = std::unique_ptr<Ticket>;

  // Runs `work` off the loop in its turn. Throws kUnavailable if too much is waiting already.
  template <class Work>
  Task<ValueOf<std::invoke_result_t<Work&>>> Run(Priority priority, size_t bytes, Work work) {
    Ticket ticket(*this, priority, bytes, kSlot);
    if (!ticket.running) co_await ticket.turn.Wait();
    co_return co_await Blocking(std::move(work));
  }

  // The turn of a write to the journal. It shares its sync, so it takes only a part of a slot.
  Task<Slot> AdmitToJournal(Priority priority, size_t bytes);

  // While commits are about, less bulk work is let in front of them on the device.
  void NoteCommit() { last_commit_ = Now(); }
  // Counts bytes that a client may be waiting for. Reads count by themselves.
  void NoteDemand(size_t bytes);
  // Whether those have lately been more than a trickle.
  bool busy() const;

 private:
  // The bytes in the journal that count as one operation.
  static constexpr size_t kSlot = 128 * kKiB;

  // A place in a queue and then a slot, for as long as it exists.
  struct Ticket {
    Ticket(DiskScheduler& scheduler, Priority priority, size_t bytes, size_t part);
    ~Ticket();

    DiskScheduler& scheduler;
    Priority priority;
    size_t bytes;
    size_t part;  // Of kSlot.
    bool running = false;
    Signal turn;
    std::list<Ticket*>::iterator place;
  };

  struct Queue {
    std::list<Ticket*> waiting;
    size_t waiting_bytes = 0;
    size_t running = 0;  // The parts of its tickets.
    uint64_t clock = 0;  // Bytes served, divided by the weight. The bulk queue behind goes next.
  };

  Queue& QueueOf(Priority priority) { return queues_[Raw(priority)]; }
  void StartWhatFits();
  void StartFirst(Queue& queue);

  std::array<Queue, Raw(Priority::kScrub) + 1> queues_;
  uint64_t bulk_clock_ = 0;
  std::optional<Instant> last_commit_;
  Pace trickle_{0s, 3s};  // Says when a trickle would have met the demand so far.
};

}  // namespace harbor
