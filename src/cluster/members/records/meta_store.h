#pragma once

#include <vector>

#include "core/base/pack.h"
#include "core/runtime/task.h"

namespace harbor {

// The cluster's etcd. Keys are never deleted. The simulator replaces it.
// Calls fail within a few seconds with kUnreachable or kTimeout; a failed Commit may have happened.
class MetaStore {
 public:
  using Revision = int64_t;

  // Of keys, values and framing. A larger one fails with kInvalid.
  static constexpr size_t kMaxTransactionBytes = 9 * kMiB;

  // What became of a record's checksum.
  enum class Check : uint8_t {
    kPassed,
    kAbsent,  // Release 0.1.0 wrote it.
    kFailed,  // On every member that answered. The value is withheld, and does not unpack.
  };

  struct Record {
    std::string key;
    Bytes value;
    Revision revision = 0;  // Of its last change. 0 if the key does not exist.
    Check check = Check::kPassed;
    HARBOR_FIELDS(key, value, revision);
  };

  struct Transaction {
    std::vector<std::pair<std::string, Revision>> expect;  // 0 expects no such key.
    std::vector<std::pair<std::string, Bytes>> put;
    std::vector<std::string> get;
  };

  struct Outcome {
    bool applied = false;
    Revision revision = 0;    // Of the puts, if applied.
    std::vector<Record> got;  // One for each `get`, after the puts, whether applied or not.
  };

  struct Changes {
    Revision through = 0;
    std::vector<Record> records;
    HARBOR_FIELDS(through, records);
  };

  virtual ~MetaStore() = default;

  // Linearizable, also with no puts.
  virtual Task<Outcome> Commit(Transaction transaction) = 0;

  // The records under `prefix` changed after `since`, perhaps with older ones. With `since` 0, all
  // of them, at once and linearizably. Otherwise waits some seconds for a change, then yields none.
  virtual Task<Changes> Watch(std::string prefix, Revision since) = 0;

  // The two halves of a Watch with `since` 0, for a caller that reads for another or has another
  // read for it: all the records, and an end to what earlier watches have left behind.
  virtual Task<Changes> Read(std::string prefix) { return Watch(std::move(prefix), 0); }
  virtual void StartAfresh(const std::string& /*prefix*/) {}

  // Turns to another of etcd's members, since this one's answer made no sense.
  virtual void SwitchMember() {}

  // Whether its past lacks this record. False once it no longer keeps that revision.
  virtual Task<bool> DeniesHavingHeld(Record /*record*/) { co_return false; }

  // One question for each member. It yields a text that differs after each start of that member.
  virtual std::vector<Task<std::string>> AskEachForItsRun() { return {}; }

  // What each member that answers has under `prefix`, damaged or not.
  virtual Task<std::vector<Changes>> ReadEachMember(std::string prefix) {
    co_return std::vector{co_await Watch(std::move(prefix), 0)};
  }
};

}  // namespace harbor
