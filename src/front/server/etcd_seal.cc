#include "front/server/etcd_seal.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <thread>

#include "core/system/posix_disk.h"
#include "front/server/etcd_folder.h"

namespace harbor {
namespace {

namespace fs = std::filesystem;

constexpr Duration kRenewalInterval = 1s;
constexpr const char* kSeal = "member/seal";
constexpr const char* kDraft = "member/seal.next";

// It is 0 on a file system that keeps none, where every seal therefore holds.
std::string BirthOf(const fs::path& path) {
  struct statx status{};
  if (statx(AT_FDCWD, path.c_str(), 0, STATX_BTIME, &status) != 0) {
    Fail(Fault::kIo, "cannot examine {}: {}", path.string(), std::strerror(errno));
  }
  return fmt::format("{}.{:09}\n", status.stx_btime.tv_sec, status.stx_btime.tv_nsec);
}

bool Holds(const fs::path& seal) { return ReadWholeFile(seal) == BirthOf(seal); }

// It is synced before it becomes the seal, so that no power cut breaks that.
void MakeDraft(const fs::path& folder) {
  const fs::path path = folder / kDraft;
  unlink(path.c_str());
  const std::unique_ptr<FILE, int (*)(FILE*)> file(std::fopen(path.c_str(), "wxe"), std::fclose);
  if (!file || std::fputs(BirthOf(path).c_str(), file.get()) < 0 || std::fflush(file.get()) != 0 ||
      fsync(fileno(file.get())) != 0) {
    Fail(Fault::kIo, "cannot write {}: {}", path.string(), std::strerror(errno));
  }
}

void AdoptDraft(const fs::path& folder) {
  if (Holds(folder / kDraft)) std::rename((folder / kDraft).c_str(), (folder / kSeal).c_str());
}

// The draft waits out the pause, so that a program that copies the folder sees no file vanish.
// A seal that was broken or removed meanwhile stays so.
void Renew(const fs::path& folder) {
  try {
    MakeDraft(folder);
    std::this_thread::sleep_for(kRenewalInterval);
    if (Holds(folder / kSeal)) AdoptDraft(folder);
  } catch (const Error&) {
    // A disk that is full or failing keeps the last seal.
    std::this_thread::sleep_for(kRenewalInterval);
  }
}

// A member takes no snapshot in its first term, before any election. The restoring tool does.
bool BeganAsARestoredSnapshot(const EtcdMember& member) {
  std::string newest;
  std::error_code none;
  for (const fs::path& path : fs::directory_iterator(member.data_dir / "member/snap", none)) {
    if (path.extension() == ".snap") newest = std::max(newest, path.filename().string());
  }
  return newest.starts_with("0000000000000001-");
}

}  // namespace

bool IsEtcdDataACopy(const EtcdMember& member) {
  const fs::path seal = member.data_dir / kSeal;
  return fs::exists(seal) ? !Holds(seal) : BeganAsARestoredSnapshot(member);
}

void KeepEtcdDataSealed(const EtcdMember& member) {
  MakeEtcdDataFolder(member);
  MakeDraft(member.data_dir);
  AdoptDraft(member.data_dir);

  const pid_t parent = getpid();
  const pid_t child = fork();
  if (child < 0) Fail(Fault::kIo, "cannot start a process: {}", std::strerror(errno));
  if (child > 0) return;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  prctl(PR_SET_NAME, "harbor-seal");
  closefrom(0);
  while (getppid() == parent) {
    SetRoomAsideForEtcd(member);
    Renew(member.data_dir);
  }
  std::_Exit(EXIT_SUCCESS);
}

}  // namespace harbor
