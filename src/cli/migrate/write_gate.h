#pragma once

#include "cli/migrate/source.h"

namespace harbor::migrate {

// Stops the writes of a Redis or Valkey. A pause holds them, and ends by itself. Closing refuses
// them for good, by demanding more replicas than any server has.
class WriteGate {
 public:
  // Throws kRefused, having changed nothing, if the source would not allow these calls.
  explicit WriteGate(Source& source);

  void Pause(Duration length);
  void Close();
  // These two go on past a server that fails. The latter yields whether none did.
  void EndPause();
  bool Reopen();
  // What an operator would send to each shard in place of Reopen.
  std::string ReopeningCommand() const;

 private:
  load::Client client_;
  std::map<std::string, load::Command> reopening_;  // By shard.
};

}  // namespace harbor::migrate
