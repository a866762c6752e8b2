#pragma once

#include "cluster/members/records/map_reads.h"
#include "cluster/members/records/slot_map.h"
#include "core/runtime/promise.h"

namespace harbor::resp {

// Tells the primary who has read its slot map at this other site, since its MapReaders judge a scan
// by the newest map.
class MapReadRelay {
 public:
  using Tell = std::function<Task<bool>(const ReportMapReads&)>;

  void Connect(Tell tell);
  void NoteRead(uint64_t sender, const SlotMap& map);

 private:
  Task<> Run();

  Tell tell_;
  ReportMapReads untold_;
  Signal noted_;
  Scope scope_;
};

}  // namespace harbor::resp
