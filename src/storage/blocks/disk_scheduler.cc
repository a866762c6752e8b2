#include "storage/blocks/disk_scheduler.h"

namespace harbor {
namespace {

constexpr size_t kReadSlots = 16;
constexpr size_t kIdleBulkSlots = 4;
constexpr size_t kBusyBulkSlots = 2;
constexpr Duration kBusyAfterCommit = 200ms;
constexpr size_t kLeastCharge = 32 * kKiB;  // What any operation costs, however small.
constexpr size_t kMaxWaitingBytes = 256 * kMiB;
// About 500 small writes a second for each node.
constexpr uint64_t kTrickleBytesPerSecond = 32 * kKiB;
// How far demand must be ahead of that trickle to count.
constexpr Duration kBusyLead = 1s;

// By priority.
constexpr std::array<size_t, 6> kWeights = {1, 1, 16, 4, 4, 1};

}  // namespace

DiskScheduler::Ticket::Ticket(DiskScheduler& owner, Priority asked, size_t size, size_t share)
    : scheduler(owner),
      priority(std::min(asked, Priority::kScrub)),
      bytes(std::max(size, kLeastCharge)),
      part(share) {
  if (priority == Priority::kRead) scheduler.NoteDemand(size);
  Queue& queue = scheduler.QueueOf(priority);
  if (queue.waiting_bytes > kMaxWaitingBytes) Fail(Fault::kUnavailable, "the disk is overloaded");
  // A queue earns no credit by being idle.
  if (queue.waiting.empty()) queue.clock = std::max(queue.clock, scheduler.bulk_clock_);
  place = queue.waiting.insert(queue.waiting.end(), this);
  queue.waiting_bytes += bytes;
  scheduler.StartWhatFits();
}

DiskScheduler::Ticket::~Ticket() {
  Queue& queue = scheduler.QueueOf(priority);
  if (running) {
    queue.running -= part;
    scheduler.StartWhatFits();
  } else {
    queue.waiting.erase(place);
    queue.waiting_bytes -= bytes;
  }
}

Task<DiskScheduler::Slot> DiskScheduler::AdmitToJournal(Priority priority, size_t bytes) {
  auto ticket = std::make_unique<Ticket>(*this, priority, bytes, std::min(bytes, kSlot));
  if (!ticket->running) co_await ticket->turn.Wait();
  co_return ticket;
}

void DiskScheduler::NoteDemand(size_t bytes) {
  trickle_.Charge(Now(), bytes, kTrickleBytesPerSecond);
}

bool DiskScheduler::busy() const { return trickle_.next() > Now() + kBusyLead; }

void DiskScheduler::StartWhatFits() {
  Queue& commits = QueueOf(Priority::kCommit);
  if (!commits.waiting.empty()) StartFirst(commits);
  Queue& reads = QueueOf(Priority::kRead);
  if (!reads.waiting.empty() && reads.running < kReadSlots * kSlot) StartFirst(reads);

  while (true) {
    size_t running = 0;
    Queue* next = nullptr;
    for (size_t priority = Raw(Priority::kFlush); priority < queues_.size(); ++priority) {
      Queue& queue = queues_[priority];
      running += queue.running;
      if (!queue.waiting.empty() && (!next || queue.clock < next->clock)) next = &queue;
    }
    if (!next) return;
    const bool committing = last_commit_ && Now() < *last_commit_ + kBusyAfterCommit;
    if (running >= (committing ? kBusyBulkSlots : kIdleBulkSlots) * kSlot) return;
    bulk_clock_ = next->clock;
    StartFirst(*next);
  }
}

void DiskScheduler::StartFirst(Queue& queue) {
  Ticket& ticket = *queue.waiting.front();
  queue.waiting.pop_front();
  queue.waiting_bytes -= ticket.bytes;
  queue.clock += ticket.bytes / kWeights[Raw(ticket.priority)];
  queue.running += ticket.part;
  ticket.running = true;
  ticket.turn.Notify();
}

}  // namespace harbor
