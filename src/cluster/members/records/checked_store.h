#pragma once

#include "cluster/members/records/meta_store.h"

namespace harbor {

// Keeps MetaStore's contract on an etcd whose members may hold damaged records, or answer from the
// past. It seals what it writes, and asks every member when one's answer is in doubt.
class CheckedStore : public MetaStore {
 public:
  Task<Outcome> Commit(Transaction transaction) final;
  // If etcd has lost its contents, this yields all records, and `through` may be below `since`.
  Task<Changes> Watch(std::string prefix, Revision since) final;
  Task<Changes> Read(std::string prefix) final;
  // Unless `prefix` ends in a slash, it stands for one key.
  Task<std::vector<Changes>> ReadEachMember(std::string prefix) final;
  // It takes most members to deny it.
  Task<bool> DeniesHavingHeld(Record record) final;

 protected:
  // These take and yield values as they are stored.
  virtual Task<Outcome> CommitStored(Transaction transaction) = 0;
  // The answer may be from the past.
  virtual Task<Changes> WatchStored(std::string prefix, Revision since) = 0;
  // What one member says was under `prefix` at revision `at`. kInvalid if it does not keep that.
  virtual Task<std::vector<Record>> ReadMember(size_t member, std::string prefix, Revision at) = 0;
  virtual std::vector<std::string> MemberNames() const = 0;

 private:
  Task<Changes> ReadPresent(std::string prefix);
  Task<Changes> Open(std::string prefix, Changes changes);
  Task<std::vector<Changes>> ReadEachMemberAt(std::string prefix, Revision at);
};

}  // namespace harbor
