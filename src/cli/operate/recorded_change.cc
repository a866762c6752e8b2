#include "cli/operate/recorded_change.h"

#include "cli/operate/witness.h"

namespace harbor {

Error FailureAfterRecording(const ChangeWords& words, const Error& cause) {
  return {Fault::kUnknownOutcome,
          fmt::format("{} is recorded and will take effect, but the command did not finish: {}\n{}",
                      words.change, cause.what(), words.advice)};
}

Task<> RecordAndAwait(Site& site, ChangeWords words, std::function<void(Settings&)> change,
                      std::function<Task<>(const Settings&)> await) {
  co_await EndPactBefore(site, change);
  bool was_sent = false;
  Result<Settings> recorded = co_await Try(site.Update([&](Settings& settings) {
    change(settings);
    was_sent = true;
  }));
  if (!recorded.ok() && was_sent) {
    Fail(Fault::kUnknownOutcome, "{} may have been recorded, and would then take effect: {}\n{}",
         words.change, recorded.error().what(), words.advice);
  }
  co_await AfterRecording(std::move(words), await(*recorded));
}

}  // namespace harbor
