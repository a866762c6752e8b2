#pragma once

// The checksum around each value in etcd, which has none that it checks on a read.

#include <map>

#include "cluster/members/records/meta_store.h"

namespace harbor {

// The value as it is stored under `key`.
Bytes SealRecord(std::string_view key, BytesView value);

// Checks a stored record that was read at revision `at`, and takes its seal off.
MetaStore::Record OpenRecord(MetaStore::Record stored, MetaStore::Revision at);

// Says which record is damaged, and what to do.
std::string DescribeDamage(std::string_view key);

// What etcd's members hold under one key, at one revision.
struct RecordCopies {
  std::vector<MetaStore::Record> copies;  // One for each member that answered.

  // The undamaged copy that most members have. If there is none, a damaged one, or else none at all
  // (revision 0) if some member lacks the key: then the damage is in its name.
  MetaStore::Record Best() const;
  // Whether the members have the same version of it, so that a conditional write treats all alike.
  bool SameRevision() const;
  // Whether all copies are equal, and passed their check.
  bool Whole() const;
};

std::map<std::string, RecordCopies> CopiesByKey(const std::vector<MetaStore::Changes>& members);

}  // namespace harbor
