#pragma once

#include "cli/load/lane.h"

namespace harbor::load {

// Asks a log's relay for its watermark while the log's owner is late. To ask all the time would
// double the probes that the servers answer. Otherwise it only finds out where the relay is.
class RelayProbe {
 public:
  RelayProbe(Workplace& place, Bytes key, std::string peer, Duration interval,
             std::vector<Coverage*> lanes)
      : place_(place),
        key_(std::move(key)),
        peer_(std::move(peer)),
        interval_(interval),
        lanes_(std::move(lanes)) {}

  void Tick(bool owner_is_late);

 private:
  void Connect(std::string server);
  void OnAnswer(const Reply& reply);
  void HangUp(Duration pause);

  Workplace& place_;
  const Bytes key_;
  const std::string peer_;
  const Duration interval_;
  const std::vector<Coverage*> lanes_;
  std::optional<Connection> connection_;
  std::optional<Instant> asked_at_;  // Or when it began to connect.
  Instant look_at_{};                // For the relay, or for any connection if it has none.
  std::string named_;                // As the relay, by the last answer.
  Position watermark_ = 0;
};

}  // namespace harbor::load
