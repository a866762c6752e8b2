#include "front/resp/session/log_queue.h"

#include <algorithm>

namespace harbor::resp {
namespace {

using Fate = RefusedWrites::Fate;

constexpr size_t kFullListBytes = 512 * kKiB;
// So many usual requests fit in a turn. A job that has to stop early stops those behind it too.
constexpr size_t kFullListRequests = 1024;
// Past this, requests gather in the open list.
constexpr size_t kMaxFlights = 32;
// About what a place in the line for a key holds, besides the key.
constexpr size_t kBytesPerAwaitedKey = 192;

bool RefusesWrites(Fault fault) {
  return fault == Fault::kReadOnly || fault == Fault::kNoSpace || fault == Fault::kUnavailable;
}

}  // namespace

bool LogQueue::Flight::outcome_unknown() const {
  if (!outcome || outcome->ok() || !work.submits()) return false;
  return !outcome->Is(Fault::kNotOwner) && !RefusesWrites(outcome->error().fault());
}

bool LogQueue::Flight::may_have_written() const {
  return outcome_unknown() || (succeeded() && job->answers().writes > 0);
}

RequestList& LogQueue::OpenList(Service service, bool may_block) {
  ++added_;
  if (may_block || waiting_.empty() || !waiting_.back().open ||
      waiting_.back().service != service || waiting_.back().list->bytes() >= kFullListBytes ||
      waiting_.back().list->requests().size() >= kFullListRequests) {
    waiting_.push_back({.list = std::make_shared<RequestList>(),
                        .received = Now(),
                        .service = service,
                        .open = !may_block,
                        .may_block = may_block});
  }
  return *waiting_.back().list;
}

void LogQueue::Land() {
  while (!flying_.empty() && flying_.front().succeeded() && flying_.front().job->complete()) {
    Accept(flying_.front());
    flying_charge_ -= flying_.front().charge;
    flying_.pop_front();
  }
  recovering_ = !flying_.empty() && flying_.front().outcome;
  const auto landed = [](const Flight& flight) { return flight.outcome.has_value(); };
  if (recovering_ && !broken_ && std::ranges::all_of(flying_, landed)) Recover();
  if (flying_.empty()) served_.reset();
}

// All in flight have landed, and the first has failed or stopped early. A job may run again only if
// no later one wrote, or it would see its own future.
void LogQueue::Recover() {
  size_t settled = flying_.size();
  while (settled > 0 && !flying_[settled - 1].may_have_written()) {
    --settled;
  }
  std::vector<Work> again;
  for (size_t i = 0; i < flying_.size(); ++i) {
    Flight& flight = flying_[i];
    if (flight.outcome_unknown() && flight.work.service.confirms) {
      // Those that were to run again may not, now that a later one may have written.
      for (; i < flying_.size(); ++i) {
        again.push_back(flying_[i].work);
      }
      for (const Work& work : std::exchange(again, {})) {
        AnswerUnconfirmed(work);
      }
      break;
    }
    if (flight.outcome_unknown()) {
      ++node_.counters.unknown_outcomes;
      broken_ = true;
      return;
    }
    bool finished = false;
    if (!flight.succeeded()) {
      // Its errors must not pass the requests that wait to run again.
      finished = SettleFailure(flight, /*may_retry=*/i >= settled || !again.empty());
    } else if (again.empty()) {
      finished = flight.job->complete();
      Accept(flight);
    }
    // A copy, since the flights stay if a later one's outcome is unknown.
    if (!finished) again.push_back(flight.work);
  }
  waiting_.insert(waiting_.begin(), again.begin(), again.end());
  flying_.clear();
  flying_charge_ = 0;
  recovering_ = false;
}

// Returns whether the flight's requests are now answered.
bool LogQueue::SettleFailure(Flight& flight, bool may_retry) {
  Work& work = flight.work;
  const Error& error = flight.outcome->error();
  const bool lost_log = error.fault() == Fault::kNotOwner ||
                        error.fault() == Fault::kUnknownOutcome ||
                        (work.service.follows && error.fault() == Fault::kReadOnly);
  if (!may_retry || (flight.reading && !lost_log)) {
    AnswerAll(work, [&](uint16_t) { return ErrorText(error); });
    return true;
  }
  if (!lost_log) {
    work.refusal = ErrorText(error);
    return false;
  }
  work.give_up = std::min(work.give_up, Now() + node_.options.handoff_hold);
  if (!served_->closed()) Hold();
  return false;
}

void LogQueue::Accept(Flight& flight) {
  Answers& answers = flight.job->answers();
  if (!answers.fates.empty() || !refused_writes_.empty()) {
    const RequestList& list = *flight.work.list;
    for (size_t i = 0; i < answers.ends.size(); ++i) {
      refused_writes_.Note(log_, list, list.requests()[flight.work.first + i],
                           i < answers.fates.size() ? answers.fates[i] : Fate::kRan);
    }
  }
  for (const auto& [index, key] : std::exchange(answers.used_keys, {})) {
    node_.recent_keys.Note(node_.view().settings, client_id_, key, answered_ + index);
  }
  flight.work.first += answers.ends.size();
  flight.work.prepaid_bytes = flight.job->room_wanted();
  flight.work.reads_first =
      flight.job->met_long_read() || (flight.work.reads_first && answers.ends.empty());
  if (flight.job->blocking().wish) Block(flight);
  if (flight.job->found_client_gone()) Abandon();
  if (flight.job->complete()) {
    account_.NoteAnswered(flight.work.list->bytes(), Now() - flight.work.received);
  }
  // As in Redis, reads count too: a client may find that a write in doubt took effect, and WAIT.
  const Settings& settings = served_->settings();
  if (answers.writes > 0 || !settings.TakesEntries()) {
    seen_ = **flight.outcome;
    if (!first_tenure_) first_tenure_.emplace(settings);
  }
  for (const size_t key : std::exchange(answers.changed_keys, {})) {
    node_.recent_keys.Note(settings, RecentKeys::kWriter, key);
  }
  if (answers.writes > 0) node_.CountWrites(answers.writes, Now() - flight.work.received);
  if (flight.reading && !flight.work.may_block) {
    node_.read_pacer.NoteAnswered(answers.ends.size(), flight.work.received, Now());
  }
  if (flight.confirmation && !answers.ends.empty()) {
    flight.confirmation->Request(node_.options.confirm_timeout);
  }
  if (flight.work.service.tells_positions) answers.position = **flight.outcome;
  Keep(std::move(answers), std::move(flight.confirmation));
  EndHolds();
}

void LogQueue::Block(Flight& flight) {
  BlockingState& tried = flight.job->blocking();
  blocked_bytes_ = 2 * flight.work.list->bytes() + kBytesPerAwaitedKey * tried.wish->keys.size();
  if (!blocked_) blocked_.emplace(node_, log_, wake_);
  blocked_->Sleep(std::move(tried), served_, **flight.outcome);
}

// The log is served, so what was held for it may take as long as it needs.
void LogQueue::EndHolds() {
  for (Work& work : waiting_) {
    work.give_up = kNever;
  }
  for (Flight& flight : flying_) {
    flight.work.give_up = kNever;
  }
}

void LogQueue::AnswerAll(const Work& work, const std::function<std::string(uint16_t slot)>& error) {
  Answers answers;
  for (const RequestList::Request& request : std::span(work.list->requests()).subspan(work.first)) {
    Reply reply(answers.text, request.protocol);
    const std::string text = error(request.slot);
    request.Refuse(text, reply);
    answers.errors += reply.errors();
    // A write in doubt may be lost, so no wait may pass for its confirmation.
    const Fate fate = text == kUnconfirmed ? Fate::kRefused : RefusedWrites::FateOf(text);
    refused_writes_.Note(log_, *work.list, request, fate);
    answers.ends.push_back(answers.text.size());
  }
  Keep(std::move(answers));
}

void LogQueue::AnswerUnconfirmed(const Work& work) {
  node_.counters.unconfirmed += work.list->requests().size() - work.first;
  AnswerAll(work, [](uint16_t) { return std::string(kUnconfirmed); });
}

void LogQueue::Keep(Answers answers, std::optional<Confirmation> confirmation) {
  if (answers.ends.empty()) return;
  node_.counters.errors += answers.errors;
  answered_ += answers.ends.size();
  if (answered_ == added_) blocked_.reset();
  replies_.Add(std::move(answers), std::move(confirmation));
  answered_more_.Notify();
}

Task<> LogQueue::AwaitAnswered(uint64_t count) {
  while (answered_ < count) {
    co_await answered_more_.Wait();
  }
}

void LogQueue::AbandonBlocked() {
  if (blocked_ && flying_.empty()) Abandon();
}

void LogQueue::StepAsideIfHeldUp() {
  if (blocked_ && !asleep() && flying_.empty() && !holding_) blocked_->StepAside();
}

void LogQueue::Abandon() {
  blocked_.reset();
  abandoned_ = true;
}

void LogQueue::RefuseAsleep(std::string_view error) {
  HARBOR_CHECK(asleep() && flying_.empty() && waiting_.size() == 1);
  AnswerAll(waiting_.front(), [&](uint16_t) { return std::string(error); });
  waiting_.clear();
  wake_();
}

HeldInput LogQueue::held() const {
  if (flying_.empty()) return {};
  const Job& job = *flying_.back().job;
  if (!flying_.back().work.list->only_writes()) return {job.starts_at};
  return {job.starts_at, job.starts_at + job.tick};
}

HeldInput LogQueue::held_for_reads() const {
  if (idle()) return {};
  const Instant tick =
      flying_.empty() ? waiting_.back().gathers_until : flying_.back().work.gathers_until;
  if (tick == Instant{}) return {};
  return {tick, tick + ReadPacer::kPeriod};
}

void LogQueue::Launch(bool may_pile_up, Instant kept_until) {
  kept_until_ = kept_until;
  if (abandoned_ || asleep()) return;
  while (!waiting_.empty() && !recovering_ && !holding_ &&
         (may_pile_up || reply_bytes() < RequestJob::kFullBytes) && LaunchFirst()) {
    waiting_.pop_front();
  }
}

// Returns whether the first waiting list was sent or answered.
bool LogQueue::LaunchFirst() {
  Work& work = waiting_.front();
  if (flying_.empty()) {
    if (!work.refusal.empty() && work.list->only_writes()) {
      AnswerAll(work, [&](uint16_t) { return work.refusal; });
      return true;
    }
    if (!FindLog()) return !holding_;
    if (Gathers(work)) return false;
    if (!halt_ || *halt_) halt_ = std::make_shared<std::atomic<bool>>(false);
  } else if (flying_.front().reading || flying_.size() == kMaxFlights || *halt_ ||
             !work.refusal.empty()) {
    work.waited_for_read = flying_.front().reading;
    return false;
  }
  if (const std::string why =
          work.service.confirms ? WhyNothingIsConfirmed(*served_, work.service.may_be_alone) : "";
      !why.empty()) {
    if (!flying_.empty()) return false;
    AnswerAll(work, [&](uint16_t) { return why; });
    return true;
  }
  if (work.prepaid_bytes > 0 && !account_.MayGrow(work.prepaid_bytes)) return false;
  Send(work);
  return true;
}

// The list stays open meanwhile, so a write that joins it ends the wait.
bool LogQueue::Gathers(Work& work) {
  const Instant now = Now();
  const bool are_few_reads = work.open && !work.submits() && waiting_.size() == 1 &&
                             work.list->requests().size() < ReadPacer::kEnoughReads;
  if (!are_few_reads || work.service.confirms || !node_.read_pacer.Gathers(now)) {
    work.gathers_until = {};
    return false;
  }
  if (work.gathers_until == Instant{}) {
    // Input that was kept in its socket for a tick came before that.
    const Instant came =
        kept_until_ == Instant{} ? work.received : std::min(work.received, kept_until_ - 1ms);
    const Instant tick = served_->TickAfter(came + ReadPacer::kLead, ReadPacer::kPeriod);
    // It has missed that tick's commit. If it awaited the next, so would all that follow it.
    if (tick == Instant{} || (work.waited_for_read && tick - ReadPacer::kLead <= now)) return false;
    work.gathers_until = tick - ReadPacer::kLead;
    if (now < work.gathers_until) scope_.Spawn(WakeAt(work.gathers_until));
  }
  return now < work.gathers_until;
}

Task<> LogQueue::WakeAt(Instant time) {
  co_await SleepUntil(time);
  wake_();
}

void LogQueue::Send(Work& work) {
  work.open = false;
  // A log that has opened anew must check the watches in its own turn.
  if (std::exchange(work.tried_in, served_).lock() != served_) work.reads_first = false;
  const bool reading = flying_.empty() && !work.submits();
  const Settings& settings = served_->settings();
  const bool notes_keys = settings.TakesWrites() && (RecentKeys::AreNeeded(settings) ||
                                                     RecentKeys::AreNeeded(node_.view().settings));
  RequestJob::Plan plan{work.list, work.first, work.refusal, work.prepaid_bytes, notes_keys};
  plan.account = Account{client_id_};
  plan.only_first = work.reads_first;
  using Reader = RequestJob::Plan::Reader;
  if (work.service.only_reads) plan.reader = reading ? Reader::kBeside : Reader::kInTurn;
  if (work.may_block) plan.waiter = presence_;
  if (reading) plan.listener = presence_;
  if (blocked_) {
    plan.blocking = blocked_->NextTry();
    work.received = Now();
  }
  std::optional<Confirmation> confirmation;
  if (work.service.confirms) {
    plan.keepers = confirmation.emplace(served_, work.service.may_be_alone).keepers();
    if (reading) confirmation->AskForEntry();
  }
  auto job = std::make_shared<RequestJob>(std::move(plan), node_.jobs, halt_);
  job->kept_until = kept_until_;
  job->is_patient = work.gathers_until != Instant{};
  job->is_open_loop = reading && !work.service.confirms && node_.read_pacer.Gathers(Now()) &&
                      work.list->requests().size() < kFullListRequests;
  if (work.submits()) wrote_at_ = Now();
  Flight& flight =
      flying_.emplace_back(Flight{std::move(work), job, reading, std::move(confirmation)});
  flight.charge = Budget::Account::ChargeFor(flight.work.list->bytes()) + flight.work.prepaid_bytes;
  flying_charge_ += flight.charge;
  scope_.Spawn(AwaitOutcome(flight, reading ? served_->Read(job) : served_->Submit(job)));
}

// Finds the log for the first waiting list. Failing that, answers the list or starts to hold.
bool LogQueue::FindLog() {
  const Work& work = waiting_.front();
  Route route = node_.RouteOf(log_, work.service.follows);
  if (route.elsewhere) {
    AnswerAll(work, [&](uint16_t slot) { return redirect_(slot, *route.elsewhere); });
  } else if (route.lacks_primary || (work.give_up != kNever && Now() >= work.give_up)) {
    AnswerAll(work, [&](uint16_t) { return node_.NoOwner(log_, work.service.follows); });
  } else if (route.here) {
    served_ = std::move(route.here);
    return true;
  } else {
    Hold();
  }
  return false;
}

void LogQueue::Hold() {
  for (Work& work : waiting_) {
    work.open = false;
    work.give_up = std::min(work.give_up, node_.EndOfHold(log_, work.service.follows));
  }
  if (!std::exchange(holding_, true)) scope_.Spawn(AwaitChange());
}

Task<> LogQueue::AwaitChange() {
  co_await node_.router.changed().WaitFor(Node::kRetryPause);
  holding_ = false;
  wake_();
}

Task<> LogQueue::AwaitOutcome(Flight& flight, Future<Position> future) {
  flight.outcome.emplace(co_await future.Outcome());
  wake_();
}

bool LogQueue::UsedInFormerRole() const {
  return first_tenure_ && first_tenure_->EndedBy(node_.view().settings);
}

size_t LogQueue::request_bytes() const {
  if (asleep()) return 0;
  size_t bytes = flying_charge_;
  for (const Work& work : waiting_) {
    bytes += Budget::Account::ChargeFor(work.list->bytes());
  }
  return bytes;
}

}  // namespace harbor::resp
