#pragma once

// A change of the settings stands once etcd has it, though the logs bind it later. So a command
// that fails from then on must not seem to have done nothing.

#include "cli/operate/site.h"

namespace harbor {

struct ChangeWords {
  std::string change;  // Such as "the pause of dr".
  std::string advice;  // A sentence on how to finish or undo it.
};

// kUnknownOutcome, with the words of both.
Error FailureAfterRecording(const ChangeWords& words, const Error& cause);

// Runs a step that follows the change, and fails only as above.
template <class T>
Task<T> AfterRecording(ChangeWords words, Task<T> step) {
  try {
    co_return co_await std::move(step);
  } catch (const Error& error) {
    throw FailureAfterRecording(words, error);
  }
}

// Site::Update, after ending a pact that is in its way, and then `await` with its outcome. Any
// error but kUnknownOutcome means that nothing was changed.
Task<> RecordAndAwait(Site& site, ChangeWords words, std::function<void(Settings&)> change,
                      std::function<Task<>(const Settings&)> await);

}  // namespace harbor
