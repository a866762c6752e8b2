#include "cli/local/link_state.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cmath>
#include <cstring>

#include "core/base/error.h"

namespace harbor {

constexpr double kBytesPerMbit = 125'000;

void LinkState::SetMbit(double mbit) { bytes_per_second = std::ceil(mbit * kBytesPerMbit); }

uint64_t LinkState::RoundTripUs(uint16_t node_port) const {
  for (const SlowPath& path : slow_paths) {
    if (path.node_port == node_port) return round_trip_us + path.extra_round_trip_us;
  }
  return round_trip_us;
}

bool LinkState::IsPartlyCut(Direction direction, uint16_t node_port) const {
  return cut_directions[direction] != 0 && (cut_node_port == 0 || cut_node_port == node_port);
}

std::string LinkState::Describe() const {
  const std::string cap = bytes_per_second == 0
                              ? "no cap"
                              : fmt::format("{:g} Mbit/s", bytes_per_second / kBytesPerMbit);
  std::string_view cuts = cut != 0 ? ", cut" : "";
  if (cut_directions[kToDr] != 0 || cut_directions[kToPrimary] != 0) cuts = ", partly cut";
  return fmt::format("{} ms round trip, {}{}", round_trip_us / 1000, cap, cuts);
}

std::shared_ptr<LinkState> MapLinkState(const std::filesystem::path& file) {
  constexpr uint64_t kVersion = 1;

  const int fd = open(file.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0644);
  void* memory = MAP_FAILED;
  if (fd >= 0 && ftruncate(fd, sizeof(LinkState)) == 0) {
    memory = mmap(nullptr, sizeof(LinkState), PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
  }
  const int error = errno;
  if (fd >= 0) close(fd);
  if (memory == MAP_FAILED) Fail(Fault::kIo, "{}: {}", file.string(), std::strerror(error));

  const auto unmap = [](LinkState* state) { munmap(state, sizeof(LinkState)); };
  const std::shared_ptr<LinkState> state(static_cast<LinkState*>(memory), unmap);
  uint64_t found = 0;
  if (!state->version.compare_exchange_strong(found, kVersion) && found != kVersion) {
    Fail(Fault::kRefused, "{} has format version {}; this build reads version {}", file.string(),
         found, kVersion);
  }
  return state;
}

}  // namespace harbor
