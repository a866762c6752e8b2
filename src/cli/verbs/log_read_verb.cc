#include "cli/verbs/admin.h"
#include "cli/verbs/verb.h"
#include "log/state/entry_json.h"
#include "node/messages/log_messages.h"

namespace harbor {
namespace {

constexpr Duration kFollowPause = 50ms;
constexpr CallOptions kReadCall = {.priority = Priority::kFlush, .timeout = 10s};

class LogRead : public Verb {
 public:
  void Declare(CLI::App& app) override {
    AddConfigOption(app, path_);
    app.add_option("--log", log_, "The log's number")->required();
    app.add_option("--from", from_, "The first position; by default the oldest that is kept")
        ->check(InRange<int64_t>(1, INT64_MAX));
    app.add_flag("--follow", follow_, "Keep printing entries as they are committed");
    app.add_flag("--json")->description("Accepted; the output is always JSON Lines");
  }

  int Run() override {
    Admin admin(path_);
    admin.Run(Print(admin));
    return kExitSuccess;
  }

 private:
  Task<> Print(Admin& admin) const {
    // Without --follow, a log that grows as fast as it is read must still come to an end.
    const Position end = follow_ ? UINT64_MAX : co_await LastPosition(admin);
    ReadLogEntries request{.log = LogId{log_}, .from = from_, .sure_only = true};
    do {
      const EntryPage reply = co_await admin.CallOwner(request, kReadCall);
      if (!reply.entries.empty() || request.follows == TermId{}) request.follows = reply.last_term;
      if (reply.entries.empty()) {
        if (!follow_) co_return;
        co_await Sleep(kFollowPause);
        continue;
      }
      request.from = reply.first;
      BytesView entries = reply.entries;
      while (std::optional<Entry> entry = TakeEntry(entries)) {
        const LogTime dates = reply.history.DatesAt(request.from, entry->time_ms);
        entry->time_ms = dates.Date();
        fmt::print("{}\n", EntryToJson(request.from++, *entry, dates).dump());
      }
      if (std::fflush(stdout) != 0) Fail(Fault::kIo, "cannot write: {}", std::strerror(errno));
    } while (request.from <= end);
  }

  // A standby's status leaves out entries that have only landed.
  Task<Position> LastPosition(Admin& admin) const {
    co_return (co_await admin.CallOwner(DescribeLog{LogId{log_}})).end.position;
  }

  std::string path_;
  uint32_t log_ = 0;
  Position from_ = 0;
  bool follow_ = false;
};

const RegisterVerb<LogRead> kLogRead(
    {.name = "log read",
     .summary = "Print a log's entries as JSON Lines; bytes that are not UTF-8 come as base64",
     .example = "harbor log read -c demo/dr.toml --log 0 --from 100 --follow"});

}  // namespace
}  // namespace harbor
