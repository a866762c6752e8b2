#pragma once

#include "front/resp/guards/begun_scans.h"
#include "front/resp/guards/next_process.h"

namespace harbor::resp {

struct CopyScans {
  static constexpr std::string_view kMethod = "clients.copy_scans";
  using Reply = Empty;

  Process of;
  ScanHistory history;
  std::optional<uint32_t> branch;
  HARBOR_FIELDS(of, history, branch);
};

// Restarts are what most often moves logs, so a node's history of scans must outlive its process.
// The next live node keeps a copy, and gives it to the node's next process.
class ScanCopies {
 public:
  using Send = std::function<Task<Empty>(NodeId, const CopyScans&)>;

  ScanCopies(LogRouter& router, BegunScans& scans) : router_(router), scans_(scans) {}

  void Connect(Send send);
  void Receive(CopyScans copy);
  // Tries once, if the copy is out of date.
  Task<> SendOwn();
  // Of nodes that own no log, and so are not asked themselves.
  std::vector<ScanHistory> OfFormerOwners() const;

 private:
  struct Kept {
    ScanHistory history;
    Instant received_at;

    ScanHistory AsOfNow() const;
  };

  Task<> SendChanges();
  Task<> GiveBack();

  LogRouter& router_;
  BegunScans& scans_;
  Send send_;
  std::pair<Process, uint64_t> sent_{};  // To whom, and after how many changes.
  std::map<Process, Kept> kept_;
  Scope scope_;
};

}  // namespace harbor::resp
