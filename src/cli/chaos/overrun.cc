// Losing more disks than the code bears. All go back together: then every log has lost entries,
// none may write to the old disks, and so the newer ones are still whole if they return.

#include <csignal>
#include <optional>

#include "cli/chaos/nemesis.h"

namespace harbor::load {

namespace fs = std::filesystem;

fs::path Nemesis::SpareDisk(const std::string& node) const {
  return pair_.folder() / (node + "-chaos-spare");
}

void Nemesis::CopyAllDisks() {
  Restart(nodes_, SIGKILL, [this] {
    Note("copy every disk", {});
    for (const std::string& node : nodes_) {
      fs::remove_all(SpareDisk(node));
      fs::copy(pair_.DataOf(node), SpareDisk(node), fs::copy_options::recursive);
    }
  });
}

void Nemesis::SwapAllDisks() {
  Restart(nodes_, SIGKILL, [this] {
    Note("swap every disk with its copy", {});
    const fs::path between = pair_.folder() / (cluster_ + "-chaos-swap");
    for (const std::string& node : nodes_) {
      fs::rename(pair_.DataOf(node), between);
      fs::rename(SpareDisk(node), pair_.DataOf(node));
      fs::rename(between, SpareDisk(node));
    }
  });
}

void Nemesis::RollAllDisksBack() {
  // Time for the logs' marks to reach etcd, without which a loss may leave no trace.
  Hold(1s, 2s);
  SwapAllDisks();
  std::optional<nlohmann::json> served;
  Retry(patience_, [&] {
    const nlohmann::json status = pair_.Status(cluster_);
    for (const nlohmann::json& log : status["logs"]) {
      if (!log["last"].is_null()) return void(served = log);
      if (log["problem"].dump().find("accept-loss") == std::string::npos) {
        Fail(Fault::kUnavailable, "a log of {} does not name its loss: {}", cluster_, log.dump());
      }
    }
  });
  if (served) Fail(Fault::kCorrupt, "{} serves from old disks: {}", cluster_, served->dump());
  Note("every log names its loss", {});
}

void Nemesis::ReturnAllDisks() {
  Hold(0s, 2s);
  SwapAllDisks();
  DiscardSpareDisks();
}

void Nemesis::AcceptLoss() {
  Note("accept the loss", {});
  DiscardSpareDisks();
  Retry(patience_, [&] {
    pair_.OnCluster(cluster_, {"accept-loss", "--empty", "--yes", "--force"});
    const nlohmann::json status = pair_.Status(cluster_);
    for (const nlohmann::json& log : status["logs"]) {
      if (log["last"].is_null()) Fail(Fault::kUnavailable, "a log stays closed: {}", log.dump());
    }
  });
}

void Nemesis::DiscardSpareDisks() {
  for (const std::string& node : nodes_) {
    fs::remove_all(SpareDisk(node));
  }
}

}  // namespace harbor::load
