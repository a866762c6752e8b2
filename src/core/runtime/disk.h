#pragma once

#include <memory>
#include <span>
#include <vector>

#include "core/base/types.h"

namespace harbor {

// An open file. Thread-safe. Calls block, and throw kIo or kNoSpace.
class File {
 public:
  virtual ~File() = default;
  // Appends to `out`. Short only at the end of the file.
  virtual void ReadOnto(Bytes& out, uint64_t offset, size_t size) = 0;
  Bytes Read(uint64_t offset, size_t size) {
    Bytes bytes;
    ReadOnto(bytes, offset, size);
    return bytes;
  }
  // Fills `out` if the system has those bytes in memory. Never waits for them, and never throws.
  virtual bool ReadCached(std::span<char> out, uint64_t offset) = 0;
  // Whether it has. Unlike ReadCached, this starts no read of the disk, which could wait for room
  // in its queue. Only the first call may block, and later ones know only the file's length of
  // then.
  virtual bool IsInMemory(uint64_t /*offset*/, size_t /*size*/) { return false; }
  // Has the system forget what it has cached, so that reads come from the disk. Bytes that are not
  // synced may stay.
  virtual void Uncache() = 0;
  virtual uint64_t Size() = 0;
  virtual void Write(uint64_t offset, BytesView bytes) = 0;
  // Makes the contents durable, but not the name.
  virtual void Sync() = 0;
};

class SyncedFile;

// A node's data folder; paths are relative to it. Thread-safe. Calls block, and throw kIo or
// kNoSpace. The simulator replaces it.
class Disk {
 public:
  struct Listed {
    std::string name;
    uint64_t size;
  };

  virtual ~Disk() = default;
  // Without `create`, a missing file is kNotFound.
  virtual std::shared_ptr<File> Open(const std::string& path, bool create) = 0;
  // Works on a disk that takes no writes. A missing file is kNotFound.
  virtual std::shared_ptr<File> OpenToRead(const std::string& path) = 0;
  // The file must exist, and whoever opened it so before must have let go of it.
  virtual std::shared_ptr<SyncedFile> OpenSynced(const std::string& path);
  // Creates, extends or cuts a file so that it takes this much space. It is not synced.
  virtual void Allocate(const std::string& path, uint64_t bytes) = 0;
  // A missing file is no error.
  virtual void Remove(const std::string& path) = 0;
  virtual void Rename(const std::string& from, const std::string& to) = 0;
  // Durable on return. An existing folder is no error.
  virtual void MakeFolder(const std::string& path) = 0;
  // Makes the folder's creations, renames and removals durable. "." is the data folder.
  virtual void SyncFolder(const std::string& path) = 0;
  virtual std::vector<Listed> List(const std::string& folder) = 0;
  virtual uint64_t FreeBytes() = 0;
};

}  // namespace harbor
