#include "node/time/ntp_watch.h"

#include "core/runtime/future.h"

namespace harbor {
namespace {

// It holds a boot's id and nothing else. Damage makes that another boot's, which is safe.
constexpr const char* kFile = "ntp";

}  // namespace

NtpWatch::NtpWatch(std::shared_ptr<Disk> disk, std::string boot,
                   std::function<bool()> is_synchronized)
    : disk_(std::move(disk)),
      boot_(std::move(boot)),
      is_synchronized_(std::move(is_synchronized)) {}

Task<> NtpWatch::Recall() {
  auto stored =
      co_await Try(Blocking([disk = disk_] { return disk->OpenToRead(kFile)->Read(0, kKiB); }));
  if (stored.ok()) stored_boot_ = std::move(*stored);
  has_synchronized_ = stored_boot_ == boot_;
}

// A clock that has lost its server since is still about right.
bool NtpWatch::HasSynchronized() {
  if (!has_synchronized_) has_synchronized_ = is_synchronized_();
  return has_synchronized_;
}

bool NtpWatch::Awaits() { return stored_boot_ && !HasSynchronized(); }

Task<> NtpWatch::Remember() {
  if (stored_boot_ == boot_ || !HasSynchronized()) co_return;
  const auto before = std::exchange(stored_boot_, boot_);
  const auto written = co_await Try(Blocking([disk = disk_, boot = boot_] {
    const auto file = disk->Open(kFile, /*create=*/true);
    file->Write(0, boot);
    file->Sync();
    disk->SyncFolder(".");
  }));
  if (!written.ok()) stored_boot_ = before;
}

}  // namespace harbor
