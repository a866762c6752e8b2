#include "storage/blocks/read_watch.h"

#include "storage/blocks/bad_pages.h"

namespace harbor {
namespace {

constexpr Duration kTestInterval = 5s;
constexpr Duration kLongestTest = 1min;

}  // namespace

Task<> ReadWatch::Run() {
  while (true) {
    co_await Sleep(kTestInterval);
    overdue_at_ = Now() + kLongestTest;
    failed_ = writes_.failing() && co_await FailsNow();
    overdue_at_ = kNever;
  }
}

Task<bool> ReadWatch::FailsNow() {
  return Blocking([disk = disk_] { return !ReadsAnything(*disk); });
}

}  // namespace harbor
