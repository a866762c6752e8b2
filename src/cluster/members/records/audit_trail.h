#pragma once

// What operators have done to a cluster. etcd holds the latest events in a ring of fixed size, and
// some nodes keep copies: see node/joining/audit_keeper.h. An event never changes, so copies merge
// by union. Nothing that a node or a verb decides depends on the trail.

#include "cluster/members/records/meta_store.h"

namespace harbor {

inline constexpr std::string_view kAuditPrefix = "harbor/audit/";
constexpr size_t kMostAuditEvents = 2000;
constexpr size_t kMostAuditCommandBytes = 1000;

// The start or the end of one run of a verb.
struct AuditEvent {
  uint64_t run = 0;    // Random.
  WallMs time_ms = 0;  // By the operator's clock.
  std::string operator_name;
  std::string certificate;  // Its serial number, in hex.
  std::string command;
  std::string result;  // Empty at the start.
  // Its place in the trail: its time, but above all earlier stamps whatever the clocks say.
  int64_t stamp = 0;

  bool operator==(const AuditEvent&) const = default;
  HARBOR_FIELDS(run, time_ms, operator_name, certificate, command, result, stamp);
};

// In order of stamps, with each event once.
using AuditTrail = std::vector<AuditEvent>;

// On one line.
std::string AuditJson(const AuditEvent& event);

// The latest events of both.
AuditTrail MergedTrail(AuditTrail one, const AuditTrail& other);

// Gives the event its stamp, and cuts a long command short.
Task<> AppendToTrail(MetaStore& meta, AuditEvent event);
// From all the records under kAuditPrefix. Leaves out those that are damaged.
AuditTrail TrailIn(const MetaStore::Changes& stored);
// What makes etcd hold `trail`, if it still holds `stored`. It puts nothing if those are the same.
MetaStore::Transaction MendingOfTrail(const MetaStore::Changes& stored, const AuditTrail& trail);

}  // namespace harbor
