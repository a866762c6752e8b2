#pragma once

#include "log/directory/log_context.h"
#include "node/messages/log_messages.h"

namespace harbor {

// Takes an operator's `accept-loss` to the takeover that is to act on it. A consent covers only the
// loss that the operator was shown, so it lapses if any other node claims the log.
class ConsentDesk {
 public:
  // For a log that has lost data. A takeover that waits goes on at once. The loss of sealed extents
  // takes a new one, so that closes the log. Throws kRefused if the request is not enough.
  void Consider(const AcceptLoss& request, LogContext& context);
  // Gives a new claim the consent of the one just before it.
  void PassOn(LogContext& context);
  // Once the log is open.
  void Forget(LogId log) { kept_.erase(log); }

 private:
  struct Kept {
    Epoch epoch{};  // Of the last claim that had it.
    Consent consent;
  };

  std::map<LogId, Kept> kept_;
};

}  // namespace harbor
