#include "front/server/etcd_folder.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>

#include "core/system/posix_disk.h"

namespace harbor {
namespace {

namespace fs = std::filesystem;

// etcd's log is a series of frames, and then zeros. A frame is a length, a protobuf message of a
// type, a checksum and data, and padding to 8 bytes.
constexpr uint64_t kLengthMask = (uint64_t{1} << 56) - 1;
constexpr uint64_t kMetadataType = 1;  // Its data starts with the member's id.
constexpr uint64_t kStateType = 3;     // Saved before a member votes or confirms anything.
constexpr int kTagOfData = 0x1a;

constexpr off_t kRoomAheadBytes = 16 * kMiB;

struct LogHead {
  std::optional<uint64_t> id;
  bool ends_before_any_state = false;
};

// Reads a field's tag, and yields the number or length after it.
uint64_t ReadField(std::istream& in) {
  in.ignore();
  uint64_t value = 0;
  for (int shift = 0; shift < 64; shift += 7) {
    const int byte = in.get();
    value |= static_cast<uint64_t>(byte & 0x7f) << shift;
    if ((byte & 0x80) == 0) break;
  }
  return value;
}

LogHead ReadHead(const fs::path& path) {
  std::ifstream in(path, std::ios::binary);
  LogHead head;
  for (uint64_t length = 0; in.read(reinterpret_cast<char*>(&length), sizeof(length));) {
    if (length == 0) return {head.id, head.id.has_value()};
    const std::streamoff next = in.tellg() + std::streamoff(((length & kLengthMask) + 7) / 8 * 8);
    const uint64_t type = ReadField(in);
    ReadField(in);
    if (type == kStateType) break;
    if (type == kMetadataType && in.peek() == kTagOfData) {
      ReadField(in);
      head.id = ReadField(in);
    }
    in.seekg(next);
  }
  return head;
}

fs::path LogFolder(const EtcdMember& member) { return member.data_dir / "member/wal"; }
fs::path BackingFile(const EtcdMember& member) { return member.data_dir / "backed-founder"; }
fs::path TokenFile(const EtcdMember& member) { return member.data_dir / "first-token"; }
// etcd makes its log in a draft folder, removes the one with this mark, and renames the draft.
fs::path UnusedMark(const EtcdMember& member) { return LogFolder(member) / "unused"; }
fs::path LogDraft(const EtcdMember& member) { return member.data_dir / "member/wal.tmp"; }

std::vector<fs::path> LogFiles(const EtcdMember& member) {
  std::vector<fs::path> files;
  for (const fs::path& path : fs::directory_iterator(LogFolder(member))) {
    if (path.extension() == ".wal") files.push_back(path);
  }
  return files;
}

// Unlike a log that is missing, which may have been lost.
bool HasUnusedLog(const EtcdMember& member) {
  if (HasEtcdData(member)) return false;
  if (fs::exists(UnusedMark(member)) || fs::exists(LogDraft(member))) return true;
  return fs::exists(LogFolder(member)) && !LogFiles(member).empty();
}

void MarkLogUnused(const EtcdMember& member) {
  MakeEtcdDataFolder(member);
  fs::create_directories(LogFolder(member));
  WriteWholeFile(UnusedMark(member), "");
}

}  // namespace

bool HasEtcdData(const EtcdMember& member) {
  if (!fs::exists(LogFolder(member))) return false;
  return std::ranges::any_of(
      LogFiles(member), [](const fs::path& path) { return !ReadHead(path).ends_before_any_state; });
}

std::optional<uint64_t> StoredEtcdId(const EtcdMember& member) {
  const std::vector<fs::path> files = LogFiles(member);
  return files.empty() ? std::nullopt : ReadHead(files.front()).id;
}

void MakeEtcdDataFolder(const EtcdMember& member) {
  fs::create_directories(member.data_dir / "member");
  // etcd warns of a folder that others may read.
  fs::permissions(member.data_dir / "member", fs::perms::owner_all);
}

void SetRoomAsideForEtcd(const EtcdMember& member) {
  const int file = open((member.data_dir / "member/snap/db").c_str(), O_WRONLY | O_CLOEXEC);
  if (file < 0) return;
  struct stat status{};
  if (fstat(file, &status) == 0 &&
      status.st_blocks * S_BLKSIZE < status.st_size + kRoomAheadBytes / 2) {
    // This changes neither the file's size nor its contents.
    std::ignore = fallocate(file, FALLOC_FL_KEEP_SIZE, 0, status.st_size + kRoomAheadBytes);
  }
  close(file);
}

void SetEtcdDataAside(const EtcdMember& member) {
  // A seal alone, from a start that failed, must not replace what was set aside before it.
  if (!fs::exists(LogFolder(member)) && !fs::exists(member.data_dir / "member/snap")) return;
  fs::remove_all(member.data_dir / "member.old");
  fs::rename(member.data_dir / "member", member.data_dir / "member.old");
}

void SetCopiedEtcdDataAside(const EtcdMember& member) {
  ForgetBacking(member);
  fs::remove(TokenFile(member));
  SetEtcdDataAside(member);
}

std::string StoredBacking(const EtcdMember& member) {
  return fs::exists(BackingFile(member)) ? ReadWholeFile(BackingFile(member)) : "";
}

void StoreBacking(const EtcdMember& member, const std::string& founder) {
  WriteWholeFile(BackingFile(member), founder);
}

void ForgetBacking(const EtcdMember& member) {
  if (!fs::exists(BackingFile(member))) return;
  StoreBacking(member, "");  // Unlike the removal, this outlasts a power cut.
  fs::remove(BackingFile(member));
}

void NoteFirstRun(const EtcdMember& member, const std::string& token) {
  WriteWholeFile(TokenFile(member), token);
  MarkLogUnused(member);
}

std::optional<std::string> UndoFirstRun(const EtcdMember& member) {
  if (!fs::exists(TokenFile(member))) return std::nullopt;
  if (!HasUnusedLog(member)) {
    fs::remove(TokenFile(member));
    return std::nullopt;
  }
  MarkLogUnused(member);
  fs::remove_all(member.data_dir / "member/snap");
  for (const fs::path& file : LogFiles(member)) {
    fs::remove(file);
  }
  return ReadWholeFile(TokenFile(member));
}

}  // namespace harbor
