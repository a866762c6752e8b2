#pragma once

#include <filesystem>

#include "core/runtime/disk.h"

namespace harbor {

// A real data folder. Errors name the path and the cause.
class PosixDisk final : public Disk {
 public:
  // Creates the folder if it is missing, and locks it. Throws kRefused if it is locked already.
  explicit PosixDisk(const std::filesystem::path& folder);
  ~PosixDisk() override;

  std::shared_ptr<File> Open(const std::string& path, bool create) override;
  std::shared_ptr<File> OpenToRead(const std::string& path) override;
  std::shared_ptr<SyncedFile> OpenSynced(const std::string& path) override;
  void Allocate(const std::string& path, uint64_t bytes) override;
  void Remove(const std::string& path) override;
  void Rename(const std::string& from, const std::string& to) override;
  void MakeFolder(const std::string& path) override;
  void SyncFolder(const std::string& path) override;
  // Sorted by name. Subfolders are listed with size 0.
  std::vector<Listed> List(const std::string& folder) override;
  uint64_t FreeBytes() override;

 private:
  const std::filesystem::path root_;
  int lock_ = -1;
};

// These throw kNotFound or kIo.
std::shared_ptr<File> OpenFileToRead(const std::filesystem::path& path);
Bytes ReadWholeFile(const std::filesystem::path& path);

// Replaces the file atomically and durably. It has `mode` from its first moment, and keeps its
// owner. A symbolic link is followed.
void WriteWholeFile(const std::filesystem::path& name, BytesView contents, mode_t mode = 0644);

}  // namespace harbor
