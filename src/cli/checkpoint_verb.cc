#include <nlohmann/json.hpp>

#include "cli/admin.h"
#include "cli/verb.h"
#include "node/messages.h"

namespace harbor {
namespace {

// A checkpoint may compact all that a log holds.
constexpr CallOptions kLongCall = {.timeout = 6h};

class Checkpoint : public Verb {
 public:
  void Declare(CLI::App& app) override {
    AddConfigOption(app, path_);
    AddJsonFlag(app, json_);
  }

  int Run() override {
    Admin admin(path_);
    const auto outcomes = admin.Run(admin.CallLogs("checkpoint", CheckpointLog{}, kLongCall));
    std::vector<std::string> errors;
    for (const auto& outcome : outcomes) {
      if (!outcome.ok()) errors.emplace_back(outcome.error().what());
    }

    const size_t done = outcomes.size() - errors.size();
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
     .summary = "Flush every log, trim all that no peer needs, and wait until the space is free",
     .example = "harbor checkpoint -c demo/dr.toml"});

}  // namespace
}  // namespace harbor
