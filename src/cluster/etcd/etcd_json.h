#pragma once

// The gateway's JSON. Functions that parse throw kUnreachable for anything else.

#include <set>

#include "cluster/members/records/meta_store.h"

namespace harbor::etcd_json {

// How often each key has been written.
using ChangeCounts = std::vector<std::pair<std::string, int64_t>>;

// It expects those counts too.
std::string TransactionRequest(const MetaStore::Transaction& transaction,
                               const ChangeCounts& counts = {});
// A transaction that only gets, and waits for no disk. Its answer may be of the past.
std::string PlainReadRequest(const std::vector<std::string>& keys);
MetaStore::Outcome ParseOutcome(const MetaStore::Transaction& transaction, BytesView response);

std::string RangeRequest(const std::string& prefix);
// For one key, or for all under it if it ends in a slash.
std::string PastRangeRequest(const std::string& key, MetaStore::Revision at);
// For the keys under `prefix` that have changed after `since`.
std::string ChangesRequest(const std::string& prefix, MetaStore::Revision since);
MetaStore::Changes ParseRange(BytesView response);
// A transaction with a PastRangeRequest for each.
std::string PastReadsRequest(const std::vector<std::pair<std::string, MetaStore::Revision>>& reads);
std::vector<MetaStore::Changes> ParseRanges(size_t count, BytesView response);

// A record without its key and value. Both are 0 if there is none.
struct Head {
  MetaStore::Revision revision = 0;
  int64_t changes = 0;  // How often the key has been written.
};

// For each key at its revision. It waits for no disk.
std::string HeadsRequest(const std::vector<std::pair<std::string, MetaStore::Revision>>& reads);
std::vector<Head> ParseHeads(size_t count, BytesView response);

struct WatchMessage {
  enum class Kind { kCreated, kProgress, kEvents, kCompacted };
  Kind kind;
  MetaStore::Revision revision;  // The member's, which may be beyond the events.
  std::vector<MetaStore::Record> records;
};

std::string WatchRequest(const std::string& prefix, MetaStore::Revision since);
WatchMessage ParseWatchMessage(BytesView line);

std::set<std::string> ParseAlarms(BytesView response);

// Those of the member that sent this list of members, as one text.
std::string ParseOwnClientUrls(BytesView response);

// The text of an error response.
std::string ParseErrorText(BytesView response);

}  // namespace harbor::etcd_json
