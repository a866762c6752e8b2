#include <nlohmann/json.hpp>

#include "cli/verbs/checkpoints.h"
#include "cli/verbs/verb.h"

namespace harbor {
namespace {

class Checkpoint : public Verb {
 public:
  void Declare(CLI::App& app) override {
    AddConfigOption(app, path_);
    AddJsonFlag(app, json_);
  }

  int Run() override {
    Admin admin(path_);
    const auto outcomes = admin.Run(CheckpointLogs(admin));
    std::vector<std::string> errors;
    for (const auto& outcome : outcomes) {
      if (!outcome.ok()) errors.emplace_back(outcome.error().what());
    }

    const size_t done = outcomes.size() - errors.size();
    if (errors.empty()) {
      for (const auto& outcome : admin.Run(CheckpointStreams(admin))) {
        if (!outcome.ok()) errors.emplace_back(outcome.error().what());
      }
    }
    if (json_) {
      const nlohmann::json report = {
          {"logs", outcomes.size()}, {"checkpointed", done}, {"errors", errors}};
      fmt::print("{}\n", report.dump());
    } else {
      for (const std::string& error : errors) {
        fmt::print(stderr, "{}\n", error);
      }
      fmt::print("Checkpointed {} of {} logs.\n", done, outcomes.size());
    }
    return errors.empty() ? kExitSuccess : kExitFailure;
  }

 private:
  std::string path_;
  bool json_ = false;
};

const RegisterVerb<Checkpoint> kCheckpoint(
    {.name = "checkpoint",
     .summary = "Flush every log, and free the space that no peer, promotion or history needs",
     .example = "harbor checkpoint -c demo/dr.toml"});

}  // namespace
}  // namespace harbor
