#pragma once

#include "cluster/members/records/load_map.h"
#include "node/load/messages.h"

namespace harbor {

// Turns the nodes' readings into smoothed rates, and those into a load map.
class LoadSurvey {
 public:
  void Note(NodeId node, const LoadReading& reading, Instant now);
  void ForgetRates();

  // Of this site. Empty until every log's rate is known.
  std::optional<PrimaryLoad> OwnLoad(const View& view) const;
  // The map as it would be now, with that load. It keeps what `published` has for a node that has
  // not answered, and each figure that has changed by less than a step.
  LoadMap Draw(const View& view, const LoadMap& published,
               const std::optional<PrimaryLoad>& load) const;
  uint64_t DataBytesOf(LogId log) const;

 private:
  // A mean in which old samples fade.
  struct Mean {
    void Add(double sample, int span);
    double value = 0;
    int samples = 0;
  };
  struct Node {
    LoadReading last;
    Instant at{};
    Mean speed;
    Mean stolen;
    // The same, in percent of the time that its machine asked for. Nothing is stolen from an idle
    // core, so by `stolen` a machine would seem quicker for having given its logs away.
    Mean denied;
    Mean cpu;
    Mean machine_cpu;
    // In a row, in which its loop had no time left. It counts from below 0 after gaining a log.
    int spent_readings = 0;
    double standing = 1;  // Of its measured speed. Falling behind lowers it for some minutes.

    bool FallsBehind() const { return spent_readings >= 2; }
  };
  struct Log {
    LogWork last;
    Instant at{};
    Mean rate;
    NodeId owner{};
  };

  struct Machine {
    Mean speed;  // After what is stolen.
    Mean stolen;
    Mean cpu;
    double cpu_of_nodes = 0;
    uint32_t millicores = 0;
  };
  using Machines = std::map<uint64_t, Machine>;

  Machines Summarize(const View& view) const;
  bool LagsAlone(const Node& node) const;
  std::vector<uint64_t> WorkOffered(std::vector<uint64_t> done, const LoadMap& published) const;
  static std::optional<double> OverheadOf(const Machines& machines);

  std::map<NodeId, Node> nodes_;
  std::map<LogId, Log> logs_;
};

}  // namespace harbor
