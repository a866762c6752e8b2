#pragma once

// A second process, which reopens the source if the import is killed or stopped during a pause.
//
// Invariant: it sends nothing while the import lives, until a second after the pause's end.

#include <sys/types.h>

#include "cli/load/client.h"

namespace harbor::migrate {

class Watchdog {
 public:
  struct Orders {
    std::string password;
    std::map<std::string, load::Command> reopenings;  // By address.
    Duration pause{};
  };

  // Runs this program with those arguments, which must make it call RunWatchdog. Throws kIo.
  Watchdog(std::vector<std::string> arguments, const Orders& orders);
  Watchdog(const Watchdog&) = delete;
  // Afterwards it sends nothing more. If it may have begun, this waits for it to finish.
  ~Watchdog();

  // The pause has begun.
  void Arm();
  // The import is reopening the source itself, so only its death counts from now on.
  void StopTiming();

 private:
  void Send(BytesView bytes) const;

  const Duration pause_;
  int socket_ = -1;
  pid_t process_ = 0;
  Instant acts_at_ = Instant::max();  // At the earliest.
};

// Takes its orders from standard input, and returns when they are done.
void RunWatchdog(const std::function<load::Credentials(std::string password)>& credentials_for);

}  // namespace harbor::migrate
