#include "front/resp/session/pipeline.h"

#include <algorithm>

namespace harbor::resp {

RequestList& Pipeline::Extend(uint16_t slot, Service service, bool may_block) {
  const LogId log = node_.LogOf(slot);
  auto found = queues_.find(log);
  if (found == queues_.end()) {
    if (const Address* owner = node_.RouteOf(log, service.follows).elsewhere) {
      throw Rejection(redirect_(slot, *owner));
    }
    found = queues_
                .try_emplace(log, node_, log, client_id_, account_, wake_, presence_, redirect_,
                             refused_writes_)
                .first;
  }
  Expect(&found->second, 1);
  if (may_block) blocking_ = &found->second;
  return found->second.OpenList(service, may_block);
}

void Pipeline::AddReply(BytesView reply) {
  if (reply.empty()) return;
  ready_.append(reply);
  Expect(nullptr, reply.size());
}

std::optional<Bytes>& Pipeline::AddLateReply(size_t bytes) {
  order_.push_back({nullptr, 0});
  ++expected_;
  late_bytes_ += bytes;
  return late_.emplace_back(bytes).reply;
}

uint64_t Pipeline::AddedTo(LogId log) const {
  const auto found = queues_.find(log);
  return found == queues_.end() ? 0 : found->second.added();
}

Task<> Pipeline::AwaitEarlier(LogId log) {
  const auto found = queues_.find(log);
  if (found != queues_.end()) co_await found->second.AwaitAnswered(found->second.added());
}

Task<> Pipeline::AwaitEarlier() {
  std::vector<std::pair<LogQueue*, uint64_t>> used;
  used.reserve(queues_.size());
  for (auto& [log, queue] : queues_) {
    used.emplace_back(&queue, queue.added());
  }
  for (const auto& [queue, added] : used) {
    co_await queue->AwaitAnswered(added);
  }
}

void Pipeline::Expect(LogQueue* queue, size_t count) {
  if (order_.empty() || order_.back().queue != queue || order_.back().count == 0) {
    order_.push_back({queue, 0});
  }
  order_.back().count += count;
  expected_ += count;
}

void Pipeline::Advance(Bytes& out, size_t out_limit) {
  for (auto& [log, queue] : queues_) {
    queue.Land();
  }
  if (blocking_ != nullptr && input_ended_) blocking_->AbandonBlocked();
  // Launching can answer requests with errors, and emitting those can let more be launched.
  Emit(out);
  for (size_t before = out_limit; out.size() != before && out.size() < out_limit && !empty();) {
    before = out.size();
    // Replies behind another queue's will soon be taken. Those behind a peer may stay long.
    const bool behind_peer = !late_.empty() || std::ranges::any_of(queues_, [](const auto& entry) {
      return entry.second.awaits_peer();
    });
    const bool may_pile_up =
        behind_peer && out.size() + reply_bytes() < out_limit && account_.MayHoldForLong();
    for (auto& [log, queue] : queues_) {
      queue.Launch(may_pile_up, kept_until_);
    }
    Emit(out);
  }
  if (blocking_ == nullptr) return;
  if (!blocking_->idle()) return blocking_->StepAsideIfHeldUp();
  blocking_ = nullptr;
  wake_();  // For the requests behind it.
}

void Pipeline::Emit(Bytes& out) {
  while (!order_.empty()) {
    Stretch& next = order_.front();
    if (next.count == 0) {
      if (!late_.front().reply) break;
      out += *late_.front().reply;
      late_bytes_ -= late_.front().bytes;
      late_.pop_front();
      ++emitted_;
    } else if (next.queue == nullptr) {
      out.append(ready_, ready_taken_, next.count);
      ready_taken_ += next.count;
      emitted_ += next.count;
    } else {
      const size_t taken = next.queue->TakeReplies(next.count, out);
      next.count -= taken;
      emitted_ += taken;
      if (next.count > 0) break;
    }
    order_.pop_front();
  }
  refused_writes_.NoteReplies(expected_, emitted_);
  if (2 * ready_taken_ > ready_.size()) {
    Bytes(ready_, std::exchange(ready_taken_, 0)).swap(ready_);
  }
}

HeldInput Pipeline::held() const {
  if (empty() || order_.back().queue == nullptr) return {};
  const HeldInput for_reads = order_.back().queue->held_for_reads();
  if (for_reads.until == Instant{}) return order_.back().queue->held();
  // A write that was left in the socket would miss its own tick.
  const auto wrote = [](const auto& entry) { return entry.second.wrote_lately(); };
  return std::ranges::any_of(queues_, wrote) ? HeldInput{} : for_reads;
}

bool Pipeline::queues_idle() const {
  return std::ranges::all_of(queues_, [](const auto& entry) { return entry.second.idle(); });
}

bool Pipeline::broken() const {
  return std::ranges::any_of(queues_, [](const auto& entry) { return entry.second.broken(); });
}

bool Pipeline::stuck() const {
  return !order_.empty() && order_.front().queue != nullptr && order_.front().queue->broken();
}

std::map<LogId, Position> Pipeline::Seen() const {
  std::map<LogId, Position> seen;
  for (const auto& [log, queue] : queues_) {
    if (queue.seen() > 0) seen[log] = queue.seen();
  }
  return seen;
}

bool Pipeline::UsedInFormerRole() const {
  return std::ranges::any_of(queues_,
                             [](const auto& entry) { return entry.second.UsedInFormerRole(); });
}

size_t Pipeline::request_bytes() const {
  size_t bytes = 0;
  for (const auto& [log, queue] : queues_) {
    bytes += queue.request_bytes();
  }
  return bytes;
}

size_t Pipeline::reply_bytes() const {
  size_t bytes = ready_.size() + late_bytes_ + order_.size() * sizeof(Stretch);
  for (const auto& [log, queue] : queues_) {
    bytes += queue.reply_bytes() + queue.blocked_bytes();
  }
  return bytes;
}

}  // namespace harbor::resp
