#include <nlohmann/json.hpp>

#include "cli/verbs/admin.h"
#include "cli/verbs/verb.h"
#include "cluster/members/placement/landing_streams.h"
#include "node/messages/log_messages.h"

namespace harbor {
namespace {

// A scrub reads all that a log holds.
constexpr CallOptions kLongCall = {.timeout = 168h};

class Scrub : public Verb {
 public:
  void Declare(CLI::App& app) override {
    AddConfigOption(app, path_);
    AddJsonFlag(app, json_);
  }

  int Run() override {
    Admin admin(path_);
    admin.Run(admin.Refresh());
    const std::vector<LogId> logs = AllLogs(admin.view());
    const auto scrub = [&](size_t i) { return admin.CallOwner(ScrubLog{logs[i]}, kLongCall); };
    for (auto& outcome : admin.Run(Admin::ForEach<ScrubReport>("scrub", logs.size(), scrub))) {
      if (!outcome.ok()) {
        errors_.emplace_back(outcome.error().what());
        continue;
      }
      total_.bytes_checked += outcome->bytes_checked;
      total_.copies_damaged += outcome->copies_damaged;
      total_.copies_unrepaired += outcome->copies_unrepaired;
      total_.copies_unchecked += outcome->copies_unchecked;
      total_.extents_unreadable += outcome->extents_unreadable;
    }
    json_ ? PrintJson() : PrintText();
    return Sound() ? kExitSuccess : kExitFailure;
  }

 private:
  bool Sound() const {
    return errors_.empty() && total_.copies_unrepaired == 0 && total_.copies_unchecked == 0 &&
           total_.extents_unreadable == 0;
  }

  void PrintJson() const {
    const nlohmann::json report = {{"ok", Sound()},
                                   {"bytes_checked", total_.bytes_checked},
                                   {"copies_damaged", total_.copies_damaged},
                                   {"copies_unrepaired", total_.copies_unrepaired},
                                   {"copies_unchecked", total_.copies_unchecked},
                                   {"extents_unreadable", total_.extents_unreadable},
                                   {"errors", errors_}};
    fmt::print("{}\n", report.dump());
  }

  void PrintText() const {
    for (const std::string& error : errors_) {
      fmt::print(stderr, "{}\n", error);
    }
    fmt::print("Checked {:.1f} MiB. Damaged copies: {} found, {} repaired.\n",
               static_cast<double>(total_.bytes_checked) / kMiB, total_.copies_damaged,
               total_.copies_damaged - std::min(total_.copies_damaged, total_.copies_unrepaired));
    if (total_.copies_unchecked > 0) {
      fmt::print("{} copies were not checked, since their nodes did not answer.\n",
                 total_.copies_unchecked);
    }
    if (total_.extents_unreadable > 0) {
      fmt::print("{} extents have more blocks lost or out of reach than the code can bear.\n",
                 total_.extents_unreadable);
    }
  }

  std::string path_;
  bool json_ = false;
  ScrubReport total_;
  std::vector<std::string> errors_;
};

const RegisterVerb<Scrub> kScrub(
    {.name = "scrub",
     .summary = "Check every block now, repair what is damaged, and wait",
     .example = "harbor scrub -c demo/dr.toml"});

}  // namespace
}  // namespace harbor
