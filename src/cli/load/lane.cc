#include "cli/load/lane.h"

#include <cmath>
#include <numbers>

namespace harbor::load {
namespace {

constexpr Duration kSuspectAfter = 200ms;
constexpr Duration kConnectTimeout = 2s;
constexpr Duration kReconnectPause = 10ms;
constexpr size_t kMaxInFlightBytes = 32 * kMiB;
// Enough to keep a socket full. To make all of a long backlog at once would keep the thread from
// its replies and probes for seconds. See journal/twice-the-peak.md.
constexpr size_t kMaxUnsentBytes = 512 * kKiB;

}  // namespace

void OwnerLink::Tend(bool waiting) {
  const Instant now = Now();
  if (!connection_) {
    if (now >= connect_at_) Connect();
    return;
  }
  if (connection_->ready() && !waiting) heard_ = now;
  const Duration silence = now - heard_;
  if (silence < kSuspectAfter) return;

  place_.router.Doubt();
  const Duration limit = connection_->ready() ? place_.timeout : kConnectTimeout;
  const std::string& server = connection_->address();
  // A former owner that is up will answer. To hang up would leave all that is in flight unknown.
  const bool will_answer = connection_->ready() && place_.router.IsUp(server);
  if (silence > limit || (place_.router.Owner(slot_) != server && !will_answer)) {
    Lose(Error(Fault::kTimeout, fmt::format("{}: silent", server)));
  }
}

void OwnerLink::Connect() {
  heard_ = Now();
  Connection::Handlers handlers;
  handlers.on_replies = [this](std::vector<Reply>& replies) {
    heard_ = Now();
    handlers_.on_replies(replies);
  };
  handlers.on_failure = [this](const Error& error) { Lose(error); };
  connection_.emplace(place_.io, place_.router.credentials(), place_.router.Owner(slot_), handlers);
}

void OwnerLink::Lose(const Error& error) {
  Measurements& measured = place_.measured;
  (error.fault() == Fault::kCorrupt ? measured.wrong : measured.errors).Add(error.what());
  Redirect({});
}

void OwnerLink::Redirect(const Reply& error) {
  if (!place_.router.Follow(slot_, error)) place_.router.Doubt();
  connection_.reset();
  connect_at_ = Now() + kReconnectPause;
  handlers_.on_lost();
}

Lane::Lane(Workplace& place, LaneRecord record, const Options& options,
           const MakeScript& make_script)
    : place_(place),
      options_(options),
      phase_(std::fmod(record.id * std::numbers::phi, 1)),
      record_(std::move(record)),
      script_(make_script(record_)),
      requests_(std::min(options.requests, script_->requests())),
      coverage_(place.measured),
      link_(place, record_.first_slot,
            {.on_replies = [this](std::vector<Reply>& replies) { OnReplies(replies); },
             .on_lost = [this] { AbandonInFlight(); }}) {}

void Lane::OfferThrough(Duration time) {
  started_ = true;
  if (options_.rate == 0) return;
  const uint64_t due = ToSeconds(time - time % options_.burst) * options_.rate + phase_;
  record_.offered = std::min(due, requests_);
}

Duration Lane::IntendedTime(uint64_t sequence) const {
  const double bursts = (sequence + 1 - phase_) / options_.rate / ToSeconds(options_.burst);
  return int64_t(std::ceil(bursts - 1e-6)) * options_.burst;
}

void Lane::Tick() {
  link_.Tend(!in_flight_.empty());
  Send();
}

void Lane::Send() {
  Connection* connection = link_.connection();
  if (!connection || error_) return;
  const bool paced = options_.rate > 0;
  const Duration now = place_.Elapsed();
  Bytes& out = connection->output();
  while (in_flight_.size() < options_.pipeline && in_flight_bytes_ < kMaxInFlightBytes &&
         out.size() < kMaxUnsentBytes) {
    if (next_ == record_.offered) {
      if (paced || !started_ || !offering_ || offered_all()) break;
      ++record_.offered;
    }
    const size_t before = out.size();
    script_->Append(next_, out);
    in_flight_.push_back({paced ? IntendedTime(next_) : now, out.size() - before});
    in_flight_bytes_ += in_flight_.back().bytes;
    ++next_;
  }
  connection->Flush();
}

void Lane::OnReplies(std::vector<Reply>& replies) {
  const Duration now = place_.Elapsed();
  for (const Reply& reply : replies) {
    if (in_flight_.empty()) Fail(Fault::kCorrupt, "a reply to no command: {}", reply.Describe());
    if (reply.IsError()) NoteError(reply);
    if (++replies_to_oldest_ == script_->Commands(next_ - in_flight_.size())) Settle(reply, now);
  }
  if (error_ && in_flight_.empty()) return link_.Redirect(Reply(*error_));
  Send();
}

void Lane::NoteError(const Reply& reply) {
  if (error_) return;
  error_ = reply;
  if (reply.MovedTo()) return;
  place_.measured.errors.Add(reply.Describe());
  const bool hopeless = reply.text.starts_with("READONLY") || reply.text.starts_with("NOPERM");
  if (hopeless && record_.sent == 0) {
    place_.fatal = Error(Fault::kRefused, fmt::format("the server says {}", reply.Describe()));
  }
}

void Lane::Settle(const Reply& reply, Duration now) {
  const uint64_t sequence = next_ - in_flight_.size();
  const Request request = in_flight_.front();
  in_flight_.pop_front();
  in_flight_bytes_ -= request.bytes;
  replies_to_oldest_ = 0;
  if (reply.IsRefusal()) return;

  CloseRefusedBefore(sequence);
  record_.sent = sequence + 1;
  if (reply.IsError()) return record_.unknown.Add(sequence, sequence + 1);
  if (!script_->IsRight(sequence, reply)) {
    place_.measured.wrong.Add(
        fmt::format("request {} of lane {} got {}", sequence, record_.id, reply.Describe()));
  }
  place_.measured.At(now).latency.Add(now - request.intended);
  if (options_.track_coverage) coverage_.Acknowledge(sequence, now);
}

void Lane::CloseRefusedBefore(uint64_t sequence) { record_.refused.Add(record_.sent, sequence); }

void Lane::AbandonInFlight() {
  if (!in_flight_.empty()) {
    const uint64_t oldest = next_ - in_flight_.size();
    CloseRefusedBefore(oldest);
    record_.unknown.Add(oldest, next_);
    record_.sent = next_;
  }
  next_ = record_.sent;
  in_flight_.clear();
  in_flight_bytes_ = 0;
  replies_to_oldest_ = 0;
  error_.reset();
}

LaneRecord Lane::Finish() {
  AbandonInFlight();
  if (options_.track_coverage) coverage_.Finish(place_.Elapsed());
  record_.covered = coverage_.covered_end();
  return record_;
}

}  // namespace harbor::load
