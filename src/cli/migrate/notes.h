#pragma once

#include <filesystem>
#include <functional>
#include <mutex>

#include "cli/migrate/key_count.h"
#include "cli/migrate/lineage.h"
#include "cli/migrate/notes_cipher.h"
#include "log/collections/whole_key.h"

namespace rocksdb {
class DB;
}

namespace harbor::migrate {

// What an import knows of one key. It is stored before each write, which may then happen or not.
// It stays when the key is deleted, since a promotion can bring the key back.
struct Note {
  uint64_t seen_in = 0;     // The last pass that met the key.
  uint64_t written_in = 0;  // The last pass that wrote it, or 0 if the target had it already.
  KeyDigest before;
  KeyDigest after;        // What the source had when it was last read.
  bool in_parts = false;  // The state of a partly written stream is not known.
  HARBOR_FIELDS(seen_in, written_in, before, after, in_parts);
};

// The notes of the imports from one source into one cluster, in a folder. They tell an import's
// keys from all others. If any are lost, their keys count as others', so nothing is destroyed.
// Within a pass, any thread may call it.
class Notes {
 public:
  using Change = std::pair<Bytes, Note>;
  enum class Sync : uint8_t { kLater, kNow };

  struct Summary {
    Lineage lineage;
    bool has_finished = false;
  };
  // Works while another import has them open. It is empty if they cannot be read, but for
  // lack of their key: then these throw kRefused.
  static Summary Peek(const std::filesystem::path& folder, const std::optional<CipherKey>& key);

  // Throws kIo, also if another import has the folder open.
  Notes(const std::filesystem::path& folder, std::optional<CipherKey> key);
  ~Notes();
  // Takes over an older folder of the same source, and deletes it. Its keys count as met, and not
  // as written by this import.
  void Absorb(const std::filesystem::path& folder);

  // A pass is one scan of the source. They are numbered from 1, across runs.
  uint64_t pass() const { return passes_.last; }
  void BeginPass();
  // The import has succeeded, so its keys are the cluster's from now on.
  void Finish();
  // Whether an import that has not succeeded yet wrote the key.
  bool IsOfThisImport(const Note& note) const { return note.written_in > passes_.finished; }

  std::vector<std::optional<Note>> Get(std::span<const Bytes> keys);
  void Put(std::span<const Change> changes, Sync sync = Sync::kLater);
  // Shows the keys that this pass has not met.
  void VisitUnseen(const std::function<void(Bytes)>& visit);
  // The keys that this pass has met, and that the source had when they were last read.
  KeyCount count() const;
  std::vector<Bytes> SomeKeysOfSource(size_t most);

  // The target's, at the last run, or 0. A run in an era that they missed may have other notes.
  uint64_t era() const { return source_.target_era; }
  void SetEra(uint64_t era);
  void AddLineage(const Lineage& lineage);
  // Each server's count of evicted keys as this import last saw it, by run id.
  std::map<std::string, uint64_t> eviction_counts() const;
  // For servers that are new to it.
  void BeginToCountEvictions(std::map<std::string, uint64_t> counts, bool may_have_missed_some);
  // Takes a server's count, and yields by how many it has risen in this import.
  uint64_t CountEvictions(const std::string& run_id, uint64_t evicted);
  bool has_met_evictions() const;

 private:
  struct Passes {
    uint64_t last = 0;
    uint64_t finished = 0;
    HARBOR_FIELDS(last, finished);
  };

  struct SourceRecord {
    Lineage lineage;
    // These two are of the import that has not succeeded yet. See evictions.h.
    std::map<std::string, uint64_t> evicted_by_run_id;
    bool has_met_evictions = false;
    uint64_t target_era = 0;
    HARBOR_FIELDS(lineage, evicted_by_run_id, has_met_evictions, target_era);
  };

  // Shows the notes in order, while `visit` yields true.
  void Visit(const std::function<bool(BytesView, const Note&)>& visit);

  const std::optional<CipherKey> key_;
  const std::shared_ptr<rocksdb::Env> env_;
  std::unique_ptr<rocksdb::DB> db_;
  Passes passes_;
  mutable std::mutex mutex_;  // For the rest.
  SourceRecord source_;
  KeyCount count_;
};

}  // namespace harbor::migrate
