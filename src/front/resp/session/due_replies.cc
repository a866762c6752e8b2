#include "front/resp/session/due_replies.h"

#include <algorithm>

namespace harbor::resp {
namespace {

// About what a wait for a peer holds: coroutine frames, a timer and the peers' filters.
constexpr size_t kBytesPerConfirmation = kKiB;

}  // namespace

size_t DueReplies::Batch::bytes() const {
  if (!confirmation) return answers.text.size();
  const size_t per_reply = sizeof(size_t) + sizeof(Keepers::Need);
  return answers.text.size() + answers.ends.size() * per_reply + kBytesPerConfirmation;
}

void DueReplies::Add(Answers answers, std::optional<Confirmation> confirmation) {
  Batch& batch = batches_.emplace_back(Batch{std::move(answers), std::move(confirmation)});
  bytes_ += batch.bytes();
  if (batch.confirmation) scope_.Spawn(Confirm(batch));
}

Task<> DueReplies::Confirm(Batch& batch) {
  HARBOR_CHECK(batch.answers.keepers.size() == batch.answers.ends.size());
  const Receipts receipts = co_await batch.confirmation->Await(batch.answers.keepers);
  bytes_ -= batch.bytes();
  ReplaceUnconfirmed(batch, receipts);
  batch.confirmation.reset();
  bytes_ += batch.bytes();
  wake_();
}

void DueReplies::ReplaceUnconfirmed(Batch& batch, const Receipts& receipts) {
  Answers& answers = batch.answers;
  const auto is_met = [&receipts](const Keepers::Need& need) { return receipts.Meet(need); };
  if (std::ranges::all_of(answers.keepers, is_met)) return;
  const Bytes held = std::exchange(answers.text, {});
  Reply reply(answers.text, Protocol::kResp2);
  for (size_t i = 0, begin = 0; i < answers.ends.size(); ++i) {
    const BytesView text = BytesView(held).substr(begin, answers.ends[i] - begin);
    const Keepers::Need& need = answers.keepers[i];
    is_met(need) ? reply.Encoded(text) : reply.Error(batch.confirmation->ErrorFor(need, receipts));
    begin = std::exchange(answers.ends[i], answers.text.size());
  }
  counters_.unconfirmed += reply.errors();
  counters_.errors += reply.errors();
}

size_t DueReplies::Take(size_t count, Bytes& out) {
  size_t taken = 0;
  while (taken < count && !empty() && !awaits_peer()) {
    const Answers& answers = batches_.front().answers;
    const size_t begin = taken_ == 0 ? 0 : answers.ends[taken_ - 1];
    const size_t now = std::min(count - taken, answers.ends.size() - taken_);
    if (taken_ == 0 && answers.position) {
      // An attribute of RESP3, which belongs to the reply that follows it.
      fmt::format_to(std::back_inserter(out), "|1\r\n+position\r\n:{}\r\n", *answers.position);
    }
    taken_ += now;
    taken += now;
    out.append(answers.text, begin, answers.ends[taken_ - 1] - begin);
    if (taken_ == answers.ends.size()) {
      bytes_ -= batches_.front().bytes();
      batches_.pop_front();
      taken_ = 0;
    }
  }
  return taken;
}

}  // namespace harbor::resp
