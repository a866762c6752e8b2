#include "log/owner/lending.h"

#include "log/owner/past_entries.h"

namespace harbor {
namespace {

constexpr std::string_view kPinPrefix = "branch/";
// With an entry of the largest size after them, so many still fit a message.
constexpr size_t kMostLentBytes = 8 * kMiB;

std::string PinName(uint32_t branch) { return fmt::format("{}{}", kPinPrefix, branch); }

// `recover` knows of a branch only what the parents have bound.
Task<> AwaitBound(OpenLog& parent, uint32_t number, Branch::Stage stage) {
  const Instant give_up = Now() + 1s;
  do {
    const Branches& bound = parent.state().settings.branches;
    if (bound.HasEnded(number)) Fail(Fault::kNotFound, "the branch has been dropped");
    const Branch* branch = bound.Numbered(number);
    if (branch != nullptr && branch->stage >= stage) co_return;
    parent.context.RequireWritable();
  } while (co_await parent.directory->changed().Wait(give_up));
  Fail(Fault::kUnavailable, "it has not recorded the branch yet");
}

std::optional<Unpinning> FindNeedless(const DirectoryState& state) {
  const Branches& bound = state.settings.branches;
  for (const auto& [name, pin] : state.past.pins) {
    if (!name.starts_with(kPinPrefix)) continue;
    const auto number = static_cast<uint32_t>(std::stoul(name.substr(kPinPrefix.size())));
    if (bound.HasEnded(number)) return Unpinning{name};
    const Branch* branch = bound.Numbered(number);
    if (branch != nullptr && branch->stage > Branch::Stage::kFilling && pin.KeepsEntries()) {
      return Unpinning{name, pin.kept_through + 1};
    }
  }
  return std::nullopt;
}

}  // namespace

Task<Empty> PinToLend(OpenLog& parent, PinForBranch request) {
  co_await AwaitBound(parent, request.branch, Branch::Stage::kPinning);
  const Pin pin = co_await MakePin(parent, {PinName(request.branch), request.at});
  if (pin.at != request.at) Fail(Fault::kRefused, "another command is making the same branch");
  co_return {};
}

Task<bool> SayIfHistoryIsSpent(OpenLog& parent, IsHistorySpent /*request*/) {
  co_return parent.trimmer.history().IsSpent();
}

Task<Loan> LendFiles(OpenLog& parent, BorrowFiles request) {
  co_await AwaitBound(parent, request.branch, Branch::Stage::kFilling);
  const DirectoryState& state = parent.state();
  const auto found = state.past.pins.find(PinName(request.branch));
  if (found == state.past.pins.end()) {
    Fail(Fault::kNotFound, "log {} has lost what it kept for the branch", Raw(request.log));
  }
  const Pin& pin = found->second;
  RequirePoint(parent, pin.at);
  co_return Loan{{pin.at, pin.files}, state.history.TimesAt(pin.at.position)};
}

Task<std::vector<Chunk>> LendEntries(OpenLog& parent, BorrowEntries request) {
  KeptEntries entries(parent, request.from, request.through);
  std::vector<Chunk> chunks;
  size_t bytes = 0;
  // The next call would fetch the same extent again.
  do {
    for (const RunPtr& run : co_await entries.Next()) {
      bytes += run->entries.size();
      chunks.push_back(PlainChunk(*run));
    }
  } while (entries.has_fetched() && bytes < kMostLentBytes);
  co_return chunks;
}

Task<std::vector<Extent>> LocateLent(OpenLog& parent, LocateExtents request) {
  std::vector<Extent> extents;
  for (const CopyId& id : request.extents) {
    std::optional<Extent> extent = parent.state().extents.Find(id);
    if (!extent) {
      Fail(Fault::kNotFound, "log {} no longer has a table that it lent; drop the branch",
           Raw(request.log));
    }
    extents.push_back(std::move(*extent));
  }
  co_return extents;
}

Task<> ReleasePinsOfBranches(OpenLog& parent) {
  while (true) {
    while (std::optional<Unpinning> needless = FindNeedless(parent.state())) {
      co_await ReleasePin(parent, std::move(*needless));
    }
    co_await parent.directory->changed().Wait();
  }
}

}  // namespace harbor
