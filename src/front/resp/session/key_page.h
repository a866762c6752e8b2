#pragma once

// A page of one log's keys, which its owner reads for its own clients and for other nodes'.

#include "core/runtime/poll.h"
#include "log/owner/served_log.h"

namespace harbor::resp {

class Node;

struct ScanOptions {
  size_t count = 10;
  Bytes pattern = "*";
  std::optional<std::string> type;
  bool values = true;
  HARBOR_FIELDS(count, pattern, type, values);
};

// Says when a page has looked at enough.
class PageMeter {
 public:
  explicit PageMeter(size_t count) : items_left_(count) {}

  // Counts an item in, unless the page is full.
  bool Admit(size_t bytes) {
    if (items_left_ == 0 || bytes_ >= kMiB) return false;
    --items_left_;
    bytes_ += bytes;
    return true;
  }

 private:
  size_t items_left_;
  size_t bytes_ = 0;
};

struct KeyPage {
  std::vector<Bytes> keys;
  std::optional<Bytes> next;  // Where the next page begins, if there is one.
  std::string error;          // If set, the client gets this instead.
  HARBOR_FIELDS(keys, next, error);
};

Task<> ReadKeyPage(std::shared_ptr<ServedLog> log, ScanOptions options, Bytes from, KeyPage& page);

// Fails with kNotOwner unless the node serves the log to such a user now.
struct GetKeyPage {
  static constexpr std::string_view kMethod = "clients.key_page";
  using Reply = KeyPage;

  LogId log{};
  ScanOptions options;
  Bytes from;
  bool confirms = false;  // These two are as in Service.
  bool follows = false;
  std::optional<uint32_t> branch;
  Added<bool> may_be_alone;
  HARBOR_FIELDS(log, options, from, confirms, follows, branch, may_be_alone);
};

Task<KeyPage> AnswerKeyPage(Node& node, GetKeyPage request);

// What SCAN needs of the rest of the cluster. Unset until the port has joined its fellows.
struct ScanHelp {
  // For each log, whether a slot map from the hour before the call may name this node for it.
  std::function<Task<std::vector<Truth>>()> shown_here;
  std::function<Task<KeyPage>(NodeId owner, GetKeyPage request)> ask_owner;
};

}  // namespace harbor::resp
