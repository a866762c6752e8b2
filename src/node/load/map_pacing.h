#pragma once

#include <functional>

#include "cluster/members/placement/forecast.h"

namespace harbor {

// Decides what of a fresh load map to publish. New weights and speeds may move logs, and each move
// pauses a log and gives it a cold cache. So they are held back unless they relieve a busy machine,
// and would have done so for a while. Each time that they do, the next must wait longer. But a
// queue that grows after a calm spell does not wait because of the moves before that.
class MapPacing {
 public:
  using DataBytesOf = std::function<uint64_t(LogId)>;

  // Yields `published` if nothing should change.
  LoadMap Choose(const View& view, const LoadMap& published, const LoadMap& fresh,
                 const DataBytesOf& data_bytes_of, Instant now);

 private:
  // The wait after moves.
  struct Rest {
    std::optional<Instant> since;
    Duration length{};

    void Begin(Instant now);
  };

  bool MayReweigh(const Forecast& forecast, bool takes_writes, const DataBytesOf& data_bytes_of,
                  Instant now);

  std::optional<Instant> wanted_since_;
  std::optional<Instant> urgent_at_;
  std::optional<Instant> reweighed_at_;
  std::optional<Instant> demand_at_;
  std::optional<Instant> noise_at_;
  Rest rest_;
  Rest queue_rest_;
};

}  // namespace harbor
