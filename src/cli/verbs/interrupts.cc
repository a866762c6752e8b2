#include "cli/verbs/interrupts.h"

#include <atomic>
#include <csignal>

namespace harbor {
namespace {

std::atomic<bool> interrupted = false;

void OnSignal(int number) {
  interrupted = true;
  std::signal(number, SIG_DFL);
}

}  // namespace

void CatchInterrupts() {
  std::signal(SIGINT, OnSignal);
  std::signal(SIGTERM, OnSignal);
}

bool WasInterrupted() { return interrupted; }

}  // namespace harbor
