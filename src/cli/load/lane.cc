#include "cli/load/lane.h"

#include <cmath>
#include <numbers>

namespace harbor::load {
namespace {

constexpr Duration kSuspectAfter = 200ms;
constexpr Duration kConnectTimeout = 2s;
constexpr Duration kReconnectPause = 10ms;
constexpr size_t kMaxInFlightBytes = 32 * kMiB;
// More requests are made once the socket has taken these. To make a long backlog at once would keep
// the thread from its replies and probes for seconds. See journal/twice-the-peak.md.
constexpr size_t kMaxUnsentBytes = 64 * kKiB;

}  // namespace

void OwnerLink::Tend(bool waiting) {
  const Instant now = Now();
  if (!line_) {
    if (now >= connect_at_) Connect();
    return;
  }
  if (connection() != nullptr && !waiting) heard_ = now;
  const Duration silence = now - heard_;
  if (silence < kSuspectAfter) return;

  place_.router.Doubt();
  const Duration limit = connection() != nullptr ? place_.timeout : kConnectTimeout;
  const std::string& server = line_->connection().address();
  // A former owner that is up will answer. To hang up would leave all that is in flight unknown.
  const bool will_answer = connection() != nullptr && place_.router.IsUp(server);
  if (silence > limit || (place_.router.Owner(slot_) != server && !will_answer)) {
    line_->Abort(Error(Fault::kTimeout, fmt::format("{}: silent", server)));
  }
}

void OwnerLink::Connect() {
  const Router& router = place_.router;
  Credentials credentials = router.credentials();
  credentials.asks_for_positions = asks_for_positions_;
  Join(place_.lines.To(place_.io, credentials, router.Owner(slot_), channel_));
}

void OwnerLink::Share(uint32_t channel) {
  if (channel_ || connection() == nullptr) return;
  std::shared_ptr<Line> shared = place_.lines.Share(line_, channel);
  if (!shared->connection().ready()) return;
  channel_ = channel;
  Join(std::move(shared));
}

void OwnerLink::Join(std::shared_ptr<Line> line) {
  heard_ = Now();
  sender_ = std::make_shared<Line::Sender>();
  sender_->on_replies = [this](std::span<Reply> replies) {
    heard_ = Now();
    handlers_.on_replies(replies);
  };
  sender_->on_failure = [this](const Error& error) { Lose(error); };
  sender_->on_sent = handlers_.on_sent;
  line_ = std::move(line);
  line_->Join(sender_);
}

void OwnerLink::Send(size_t commands) {
  if (commands > 0) line_->Expect(sender_, commands);
  if (!channel_) line_->connection().Flush();
}

void OwnerLink::Lose(const Error& error) {
  Measurements& measured = place_.measured;
  (error.fault() == Fault::kCorrupt ? measured.wrong : measured.errors).Add(error.what());
  Redirect({});
}

void OwnerLink::Redirect(const Reply& error) {
  if (!place_.router.Follow(slot_, error)) place_.router.Doubt();
  line_.reset();
  sender_.reset();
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
      link_(place, record_.first_slot, options.channel,
            {.on_replies = [this](std::span<Reply> replies) { OnReplies(replies); },
             .on_lost = [this] { AbandonInFlight(); },
             .on_sent = [this] { Send(); }}) {
  if (options.track_positions) link_.AskForPositions();
}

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

void Lane::KeepInStepWith(const Lane& other, double ratio) {
  in_step_with_ = &other;
  step_ratio_ = ratio;
}

bool Lane::IsAhead() const {
  return in_step_with_ != nullptr &&
         record_.offered >= (in_step_with_->record_.offered + options_.pipeline) * step_ratio_;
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
  const size_t most_bytes =
      std::min(kMaxUnsentBytes, out.size() + kMaxUnsentBytes / link_.sharers());
  size_t commands = 0;
  while (in_flight_.size() < options_.pipeline && in_flight_bytes_ < kMaxInFlightBytes &&
         out.size() < most_bytes) {
    if (next_ == record_.offered) {
      if (paced || !started_ || !offering_ || offered_all() || IsAhead()) break;
      ++record_.offered;
    }
    const size_t before = out.size();
    script_->Append(next_, out);
    commands += script_->Commands(next_);
    in_flight_.push_back({paced ? IntendedTime(next_) : now, out.size() - before});
    in_flight_bytes_ += in_flight_.back().bytes;
    ++next_;
  }
  link_.Send(commands);
}

void Lane::OnReplies(std::span<Reply> replies) {
  const Duration now = place_.Elapsed();
  for (const Reply& reply : replies) {
    if (reply.position) coverage_.NotePosition(reply.position);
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
    place_.measured.wrong.Add(fmt::format("{} {} of lane {} got {}",
                                          options_.reads_beside_writes ? "read" : "request",
                                          sequence, record_.id, reply.Describe()));
  }
  Measurements& measured = place_.measured;
  (options_.reads_beside_writes ? measured.Reads().At(now) : measured.At(now).latency)
      .Add(now - request.intended);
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
  coverage_.NotePosition(std::nullopt);
  next_ = record_.sent;
  in_flight_.clear();
  in_flight_bytes_ = 0;
  replies_to_oldest_ = 0;
  error_.reset();
}

LaneRecord Lane::Finish() {
  AbandonInFlight();
  if (options_.track_coverage) coverage_.Finish(place_.Elapsed());
  if (options_.reads_beside_writes) place_.measured.Reads().offered += record_.offered;
  record_.covered = coverage_.covered_end();
  return record_;
}

}  // namespace harbor::load
