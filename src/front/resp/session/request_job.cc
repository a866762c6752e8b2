#include "front/resp/session/request_job.h"

#include <algorithm>

#include "front/resp/jobs/read_hints.h"
#include "front/resp/jobs/recent_keys.h"
#include "log/state/watch_table.h"

namespace harbor::resp {
namespace {

// Replies up to this size need nothing from the node's budget.
constexpr size_t kFreeBytes = 16 * kKiB;
// In the log's turn: under a second's work, and for what could run beside it, about one turn's.
constexpr uint64_t kMostRowsOfWrite = 1 << 20;
constexpr uint64_t kMostRowsOfRead = 1 << 14;
// The loop joins the lines of all of them at once.
constexpr size_t kMostAwaitedKeys = 1 << 14;
// A client that has only stopped sending looks gone too, so shorter reads are always answered.
constexpr Duration kLongRead = 5s;
constexpr Duration kClientLookInterval = 100ms;

}  // namespace

void RequestJob::Foresee(std::vector<ReadHint>& hints) const {
  AddReadHints(*plan_.list, plan_.first, hints);
}

void RequestJob::Run(Transaction& transaction) {
  if (*halt_) return;
  const auto requests =
      std::span(plan_.list->requests()).subspan(plan_.first + answers_.ends.size());
  answers_.ends.reserve(requests.size());
  const auto began = std::chrono::steady_clock::now() - time_taken_;
  look_for_client_at_ = began + kLongRead;
  for (const RequestList::Request& request : requests) {
    const size_t answered = answers_.ends.size();
    Answer(request, transaction);
    script_time_ = {};
    // Blind writes take time only by their size, which is bounded.
    if (!blind() || complete()) {
      time_taken_ = std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now() - began);
    }
    if (answers_.ends.size() == answered || plan_.only_first ||
        answers_.text.size() >= kFullBytes ||
        ((time_taken_ >= kTurn || transaction.CommitIsFull()) && !complete())) {
      *halt_ = true;
      break;
    }
  }
  transaction.AllowRows(UINT64_MAX);  // For the batch's other jobs.
  args_ = std::vector<BytesView>();
}

bool RequestJob::complete() const {
  return plan_.first + answers_.ends.size() == plan_.list->requests().size();
}

void RequestJob::Answer(const RequestList::Request& request, Transaction& transaction) {
  const bool writes = request.writes() && plan_.reader == Plan::Reader::kNo;
  // A read's first try takes nothing, and a client that has only stopped sending may want it.
  found_client_gone_ = plan_.waiter && (writes || blocking_.again) && plan_.waiter->HasEnded();
  if (found_client_gone_) return;
  transaction.AllowRows(writes ? kMostRowsOfWrite : kMostRowsOfRead);
  used_keys_.clear();
  if (plan_.keepers) tally_.emplace(*plan_.keepers);
  reply_start_ = answers_.text.size();
  longest_value_ = 0;
  Reply reply(answers_.text, request.protocol, this);
  const auto undo = [&] {
    if (writes) transaction.AbandonEntry();
    answers_.text.resize(reply_start_);
  };
  try {
    if (request.writes() && !plan_.refusal.empty()) {
      request.Refuse(plan_.refusal, reply);
      NoteError(plan_.refusal);
    } else {
      if (auto hints = HintsOfLongRequest(*plan_.list, request); !hints.empty()) {
        transaction.PrefetchInParts(std::move(hints));
      }
      request.multi ? RunMulti(*request.multi, transaction, reply)
                    : RunCommand(*plan_.list, request, transaction, reply);
      if (blocking_.wish && blocking_.wish->keys.size() > kMostAwaitedKeys) {
        blocking_.wish.reset();
        Fail(Fault::kInvalid, "a command may wait for at most {} keys", kMostAwaitedKeys);
      }
      if (blocking_.wish) return undo();
      if (writes) EndEntry(transaction);
      answers_.writes += writes;
    }
  } catch (const Error& error) {
    undo();
    met_long_read_ = !writes && dynamic_cast<const TurnTooLong*>(&error) != nullptr;
    if (met_long_read_) return;
    request.Refuse(ErrorText(error), reply);
    NoteError(ErrorText(error));
  } catch (const Abort& abort) {
    undo();
    reply.Error(abort.what());
    NoteError(abort.what());
  } catch (const NeedsThread&) {
    undo();
    blocking_ = plan_.blocking;  // The next run may see a later state.
    throw;
  } catch (const Starved& starved) {
    undo();
    const size_t twice = 2 * starved.buffer_bytes;
    room_wanted_ = twice < Budget::Account::kLargeValueBytes ? twice : context_->max_reply_bytes;
    return;
  }
  answers_.errors += reply.errors();
  if (reply.errors() > 0) used_keys_.clear();
  for (const size_t key : used_keys_) {
    answers_.used_keys.emplace_back(answers_.ends.size(), key);
  }
  if (tally_) answers_.keepers.push_back(tally_->need());
  answers_.ends.push_back(answers_.text.size());
}

void RequestJob::EndEntry(Transaction& transaction) {
  context_->sizes.Check(transaction.effects(), transaction.read_sizes());
  std::vector<size_t> changed;
  BytesView rest = plan_.notes_keys ? transaction.effects() : BytesView();
  while (const std::optional<Effect> effect = TakeEffect(rest)) {
    if (IsNote(effect->kind)) continue;
    const size_t hash = RecentKeys::Hash(effect->key);
    if (changed.empty() || changed.back() != hash) changed.push_back(hash);
  }
  transaction.EndEntry();
  answers_.changed_keys.insert(answers_.changed_keys.end(), changed.begin(), changed.end());
}

bool RequestJob::HasChanged(const KeyWatch& watch, Transaction& transaction) const {
  if (plan_.reader != Plan::Reader::kBeside) return transaction.Changed(watch);
  // The try in turn has found the watch to be this log's.
  return watch.HasSeenChange() ||
         (!watch.deadline.never() && transaction.Get(watch.key).type == KeyType::kNone);
}

void RequestJob::RunMulti(const Multi& multi, Transaction& transaction, Reply& reply) {
  const auto changed = [&](const auto& watch) { return HasChanged(*watch, transaction); };
  if (std::ranges::any_of(multi.watches, changed)) return reply.NilArray();
  if (context_->lost_watches.Stop(multi) || std::ranges::any_of(multi.adopted, changed)) {
    // A program that watches nothing would take nil for success.
    if (!multi.watches.empty()) return reply.NilArray();
    throw Abort(
        "EXECABORT a WATCH of this user and host was lost with its connection or node, and may "
        "have been for this transaction; start it again");
  }
  reply.Array(multi.commands.requests().size());
  for (const RequestList::Request& request : multi.commands.requests()) {
    RunCommand(multi.commands, request, transaction, reply);
    transaction.CheckEntry();
  }
}

void RequestJob::RunCommand(const RequestList& list, const RequestList::Request& request,
                            Transaction& transaction, Reply& reply) {
  const Args args = list.ArgsOf(request, args_);
  if (request.command == nullptr) return reply.Encoded(args[0]);
  const bool is_script = request.command->keys.counted;
  if (is_script && plan_.reader == Plan::Reader::kInTurn) throw TurnTooLong(0);
  if (plan_.listener) transaction.SetRowCheck([this] { StopIfAbandoned(); });
  std::vector<size_t>* used = plan_.notes_keys ? &used_keys_ : nullptr;
  KeeperTally* tally = tally_ ? &*tally_ : nullptr;
  try {
    Call call{transaction,       args,         reply, context_->cursors,
              context_->scripts, script_time_, used,  tally};
    call.limits = context_->sizes;
    call.in_multi = &list != plan_.list.get();
    if (plan_.waiter) call.blocking = &blocking_;
    call.Run(*request.command);
  } catch (const Abort&) {
    throw;
  } catch (const Rejection& rejection) {
    reply.Error(rejection.what());
    NoteError(rejection.what());
  }
}

void RequestJob::StopIfAbandoned() {
  const auto now = std::chrono::steady_clock::now();
  if (now < look_for_client_at_) return;
  if (plan_.listener->HasEnded()) {
    Fail(Fault::kInvalid, "a long read was given up, since its connection is closing");
  }
  look_for_client_at_ = now + kClientLookInterval;
}

void RequestJob::NoteError(std::string_view error) {
  using Fate = RefusedWrites::Fate;
  const Fate fate = RefusedWrites::FateOf(error);
  if (fate == Fate::kRan) return;
  answers_.fates.resize(answers_.ends.size() + 1, Fate::kRan);
  answers_.fates.back() = std::max(answers_.fates.back(), fate);
}

void RequestJob::Allow(size_t buffer_bytes) {
  if (buffer_bytes - reply_start_ > context_->max_reply_bytes) {
    Fail(Fault::kInvalid, "reply would exceed the limit of {} bytes; ask for less at a time",
         context_->max_reply_bytes);
  }
  const size_t written = answers_.text.size() - reply_start_;
  longest_value_ = std::max(longest_value_, buffer_bytes - answers_.text.size());
  // XINFO shows two messages.
  if (written - std::min(written, 2 * longest_value_) > context_->sizes.reply) {
    Fail(Fault::kInvalid,
         "reply would exceed the limit of {} bytes with this node's storage.memory; ask for less "
         "at a time",
         context_->sizes.reply);
  }
  const size_t paid = plan_.prepaid_bytes + borrowed_bytes_;
  if (plan_.prepaid_bytes >= context_->max_reply_bytes || buffer_bytes <= kFreeBytes + paid) return;
  const size_t more = buffer_bytes - paid;
  if (!budget().TryTake(more)) throw Starved{buffer_bytes};
  borrowed_bytes_ += more;
}

}  // namespace harbor::resp
