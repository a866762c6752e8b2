#pragma once

#include <filesystem>
#include <functional>

#include "log/collections/whole_key.h"

namespace rocksdb {
class DB;
}

namespace harbor::migrate {

// What an import knows of one key. It is stored before each write, which may then happen or not.
struct Note {
  uint64_t seen_in = 0;     // The last pass that met the key.
  uint64_t written_in = 0;  // The last pass that wrote it, or 0 if the target had it already.
  KeyDigest before;
  KeyDigest after;
  bool in_parts = false;  // The state of a partly written stream is not known.
  HARBOR_FIELDS(seen_in, written_in, before, after, in_parts);
};

// The notes of the imports from one source into one cluster, in a folder. They tell an import's
// keys from all others. If any are lost, their keys count as others', so nothing is destroyed. Get
// and Put may be called from any thread.
class Notes {
 public:
  using Change = std::pair<Bytes, std::optional<Note>>;

  // Throws kIo, also if another import has the folder open.
  explicit Notes(const std::filesystem::path& folder);
  ~Notes();

  // A pass is one scan of the source. They are numbered from 1, across runs.
  uint64_t pass() const { return passes_.last; }
  void BeginPass();
  // The import has succeeded, so its keys are the cluster's from now on.
  void Finish();
  // Whether an import that has not succeeded yet wrote the key.
  bool IsOfThisImport(const Note& note) const { return note.written_in > passes_.finished; }

  std::vector<std::optional<Note>> Get(std::span<const Bytes> keys);
  void Put(std::span<const Change> changes);
  // Shows the keys that this pass has not met.
  void VisitUnseen(const std::function<void(Bytes)>& visit);

 private:
  struct Passes {
    uint64_t last = 0;
    uint64_t finished = 0;
    HARBOR_FIELDS(last, finished);
  };

  void StorePasses();

  std::unique_ptr<rocksdb::DB> db_;
  Passes passes_;
};

}  // namespace harbor::migrate
