#pragma once

#include <map>

#include "core/runtime/disk.h"
#include "storage/blocks/messages.h"

namespace harbor {

// The files of tables' copies that clients have lately read from the system's cache. The loop reads
// those itself, since to wake a thread and open the file costs far more than the read.
class OpenTables {
 public:
  static constexpr size_t kMaxOpenFiles = 128;

  using Files = std::map<CopyId, std::shared_ptr<File>>;

  // As ReadCopies, or nothing unless all of it is in memory. Never uses the disk.
  std::optional<std::vector<Bytes>> Read(std::span<const CopyRange> reads) const;
  // File::IsInMemory must have been called on it.
  void Keep(const CopyId& copy, std::shared_ptr<File> file);
  // Call it before the file is removed, or its space would stay taken.
  void Close(const CopyId& copy) { open_.erase(copy); }
  // An open file would hide that it was removed from outside.
  void CloseOld();

 private:
  struct Open {
    std::shared_ptr<File> file;
    Instant since;
  };

  std::map<CopyId, Open> open_;
};

}  // namespace harbor
