#pragma once

#include "cli/load/exposure.h"
#include "cli/load/lane.h"

namespace harbor::load {

// How clients learn that the other site holds their writes.
enum class LagProbe {
  kAuto,  // kWatermark for Harbor, and kNone for others.
  kNone,
  kWatermark,  // One connection waits for each move of Harbor's watermark. Exact.
  // These overlap, each on a connection of its own, and overstate lag by up to their interval.
  kHarborWait,
  kWait,
  kWaitAof,
};

struct ProbeOptions {
  LagProbe kind = LagProbe::kAuto;
  std::string peer = "dr";
  Duration interval = 10ms;
  Lines::Channel channel;  // Of kWatermark.
};

// Tells the lanes of one log which of their writes are covered.
class Prober {
 public:
  virtual ~Prober() = default;
  virtual void Tick() = 0;
};

// `exposure` may be null, and must be unless the kind is kWatermark.
std::unique_ptr<Prober> MakeProber(Workplace& place, const ProbeOptions& options, uint32_t slot,
                                   std::vector<Coverage*> lanes, Exposure* exposure);

}  // namespace harbor::load
