#include "cli/verbs/load_support.h"

#include <future>
#include <random>

#include "cli/verbs/interrupts.h"
#include "cli/verbs/progress.h"
#include "cli/verbs/setup.h"

namespace harbor {

std::vector<std::string> ClientAddresses(const Config& config) {
  std::vector<std::string> addresses;
  for (const NodeConfig& node : config.nodes) {
    addresses.push_back(node.client_address());
  }
  return addresses;
}

std::string ClientAuthority(const Config& config) {
  return config.client_tls ? (config.tls_dir / "ca.crt").string() : "";
}

std::string ClientPassword(const std::string& file) {
  if (!file.empty()) return ReadPassword(file);
  const char* password = std::getenv("HARBOR_PASSWORD");
  return password ? password : "";
}

void RunInterruptibly(const std::string& label, const std::string& things, load::Control& control,
                      const std::function<void()>& work) {
  CatchInterrupts();
  Progress progress(label);
  std::future<void> running = std::async(std::launch::async, work);
  const Instant start = load::Now();
  while (running.wait_for(50ms) == std::future_status::timeout) {
    if (WasInterrupted()) control.stop = true;
    progress.Show(
        fmt::format("{} s, {} {}", (load::Now() - start) / 1s, control.done.load(), things));
  }
  running.get();
}

// Small enough to survive JSON readers that keep numbers as doubles.
uint64_t FreshSeed() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>(1, 999'999'999'999'999)(device);
}

}  // namespace harbor
