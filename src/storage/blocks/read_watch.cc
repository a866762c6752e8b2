#include "storage/blocks/read_watch.h"

#include "storage/blocks/journal_files.h"

namespace harbor {
namespace {

constexpr Duration kTestInterval = 5s;
constexpr Duration kLongestTest = 1min;

Task<bool> FailsToRead(std::shared_ptr<Disk> disk, std::string path) {
  const Result<> read = co_await Try(Blocking([disk, path] {
    const auto file = disk->OpenToRead(path);
    file->Uncache();
    file->Read(0, 1);
  }));
  co_return read.Is(Fault::kIo);
}

}  // namespace

Task<> ReadWatch::Run() {
  while (true) {
    co_await Sleep(kTestInterval);
    bool failed = !writes_.problem().empty();
    overdue_at_ = Now() + kLongestTest;
    // Two files, so that one bad sector condemns no disk.
    for (size_t side = 0; side < 2 && failed; ++side) {
      failed = co_await FailsToRead(disk_, JournalPath(side));
    }
    failed_ = failed;
    overdue_at_ = kNever;
  }
}

}  // namespace harbor
