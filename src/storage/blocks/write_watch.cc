#include "storage/blocks/write_watch.h"

namespace harbor {
namespace {

constexpr const char* kPath = "write-test";
constexpr Duration kTestInterval = 10s;
// Longer than that, so that a disk that fails every test never seems well.
constexpr Duration kFailingFor = 15s;
constexpr Duration kLongestTest = 20s;

Task<> TestWrite(std::shared_ptr<Disk> disk) {
  co_await Blocking([disk] {
    const auto file = disk->Open(kPath, true);
    file->Write(0, "test");
    file->Sync();
    disk->Remove(kPath);
  });
}

}  // namespace

Task<> WriteWatch::Run() {
  while (true) {
    co_await Sleep(kTestInterval);
    overdue_at_ = Now() + kLongestTest;
    Note(co_await Try(TestWrite(disk_)));
    overdue_at_ = kNever;
  }
}

void WriteWatch::Note(const Result<>& written) {
  if (written.ok() || written.Is(Fault::kNoSpace)) return;
  last_error_ = written.error().what();
  failing_until_ = Now() + kFailingFor;
}

std::string WriteWatch::problem() const {
  if (Now() >= overdue_at_) return fmt::format("a write has hung for over {} s", kLongestTest / 1s);
  return Now() < failing_until_ ? last_error_ : "";
}

}  // namespace harbor
