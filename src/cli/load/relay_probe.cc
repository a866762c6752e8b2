#include "cli/load/relay_probe.h"

#include <algorithm>

#include "core/base/slots.h"

namespace harbor::load {
namespace {

constexpr Duration kLookInterval = 500ms;
constexpr Duration kPatience = 1s;
constexpr Duration kReconnectPause = 100ms;
// For a server of a release that has no relays.
constexpr Duration kUnknownCommandPause = 30s;

}  // namespace

void RelayProbe::Tick(bool owner_is_late) {
  const Instant now = Now();
  if (asked_at_ && now > *asked_at_ + interval_ + kPatience) HangUp(0s);
  if (!connection_ && now >= look_at_) Connect(place_.router.Owner(SlotOf(key_)));
  if (!connection_ || asked_at_) return;
  if (owner_is_late && std::ranges::any_of(lanes_, &Coverage::awaits_position)) {
    // A former owner's last receipts go to its own relay, so this is no time to leave that.
    AppendCommand(connection_->output(), {"HARBOR.RELAYED", key_, peer_, std::to_string(watermark_),
                                          std::to_string(interval_ / 1ms)});
  } else if (!named_.empty() && named_ != connection_->address()) {
    return Connect(std::exchange(named_, {}));
  } else if (now >= look_at_) {
    AppendCommand(connection_->output(), {"HARBOR.RELAYED", key_, peer_});
  } else {
    return;
  }
  asked_at_ = now;
  look_at_ = now + kLookInterval;
  connection_->Flush();
}

void RelayProbe::Connect(std::string server) {
  asked_at_ = Now();
  connection_.emplace(
      place_.io, place_.router.credentials(), std::move(server),
      Connection::Handlers{.on_ready = [this] { asked_at_.reset(); },
                           .on_replies = [this](std::vector<Reply>& all) { OnAnswer(all.back()); },
                           .on_failure = [this](const Error&) { HangUp(kReconnectPause); }});
}

void RelayProbe::OnAnswer(const Reply& reply) {
  if (reply.IsError()) {
    return HangUp(reply.text.starts_with("ERR unknown") ? kUnknownCommandPause : kLookInterval);
  }
  asked_at_.reset();
  named_ = reply.At(3).text;
  if (reply.At(1).Is(Reply::Kind::kNil)) return;
  watermark_ = reply.At(1).AsInteger();
  const Duration now = std::max(place_.Elapsed(), 0us);
  for (Coverage* lane : lanes_) {
    lane->CoverThrough(watermark_, now);
  }
}

void RelayProbe::HangUp(Duration pause) {
  asked_at_.reset();
  named_.clear();
  look_at_ = Now() + pause;
  connection_.reset();
}

}  // namespace harbor::load
