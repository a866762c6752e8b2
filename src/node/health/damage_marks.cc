#include "node/health/damage_marks.h"

#include <ranges>

#include "node/joining/checked_file.h"

namespace harbor {
namespace {

constexpr uint8_t kFileVersion = 1;
constexpr const char* kFile = "damaged";
// Each change writes them all. Those that an owner has been told of make room for new ones.
constexpr size_t kMostMarks = 1024;
constexpr Duration kTellInterval = 5s;
constexpr CallOptions kCheckCall{Priority::kScrub, 2min};

}  // namespace

Task<> DamageMarks::Load() {
  const auto read = [](std::shared_ptr<Disk> disk) -> Task<std::vector<CopyId>> {
    const Bytes record = co_await ReadCheckedFile(std::move(disk), kFile);
    co_return UnpackVersioned<std::vector<CopyId>>(kFileVersion, "the marks of damage", record);
  };
  auto extents = co_await Try(read(disk_));
  if (!extents.ok()) co_return;
  for (const CopyId& extent : *extents) {
    marks_[extent] = Epoch{};
  }
}

Task<> DamageMarks::NoteVerdict(CopyId extent, bool is_intact) {
  if (is_intact) {
    if (marks_.erase(extent) > 0) co_await Save();
    co_return;
  }
  if (marks_.size() >= kMostMarks) {
    std::erase_if(marks_, [](const auto& mark) { return mark.second != Epoch{}; });
  }
  if (marks_.size() >= kMostMarks) co_return;
  marks_.try_emplace(extent);
  co_await Save();
}

Task<> DamageMarks::KeepTellingOwners() {
  while (true) {
    co_await Sleep(kTellInterval);
    const auto extents = std::views::keys(marks_);
    for (const CopyId& extent : std::vector(extents.begin(), extents.end())) {
      // What fails is tried again in the next round.
      std::ignore = co_await Try(Tell(extent));
    }
  }
}

Task<> DamageMarks::Tell(CopyId extent) {
  const Owner owner = cluster_.view().OwnerOf(extent.log);
  const bool has_ended =
      IsBranchLog(extent.log) && cluster_.settings().branches.HasEnded(BranchNumberOf(extent.log));
  if (has_ended) co_return co_await NoteVerdict(extent, /*is_intact=*/true);
  if (!marks_.contains(extent) || marks_.at(extent) == owner.epoch) co_return;
  const bool is_in_use =
      co_await cluster_.Call(owner.node, CheckMarkedExtent{extent, cluster_.self()}, kCheckCall);
  if (!is_in_use) co_return co_await NoteVerdict(extent, /*is_intact=*/true);
  if (marks_.contains(extent)) marks_.at(extent) = owner.epoch;
}

Task<> DamageMarks::Save() {
  const auto turn = co_await saving_.Lock();
  const auto extents = std::views::keys(marks_);
  const Bytes record = PackVersioned(kFileVersion, std::vector(extents.begin(), extents.end()));
  std::ignore = co_await Try(WriteCheckedFile(disk_, kFile, record));
}

}  // namespace harbor
