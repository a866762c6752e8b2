#pragma once

// Every verb is recorded in the audit trail, unless audited_run.cc lists it as changing nothing. So
// a new verb needs no code for that. Recording never fails a verb, and hardly holds one up.

#include <list>

#include "cli/verbs/verb.h"
#include "cluster/members/records/audit_trail.h"
#include "front/config/config.h"

namespace harbor {

bool IsAudited(std::string_view verb, const Invocation& invocation);

// The words on one line, without the logins, queries and settings of addresses. Other secrets come
// only in files.
std::string WithoutSecrets(const std::vector<std::string>& words);

// One run of an audited verb. It is recorded in the cluster of `-c`, and in each that it connects
// to. None of these may be called from within the loop.
class AuditedRun {
 public:
  explicit AuditedRun(const Invocation& invocation);
  ~AuditedRun();

  // Records the start in this cluster too, if there is a run.
  static void Include(const Config& config);
  // Takes the exit code, or the error. Warns of each cluster that does not record it in time.
  void End(Result<int> outcome);

 private:
  struct Recipient;

  std::string command_;
  uint64_t id_;
  std::list<Recipient> recipients_;
};

}  // namespace harbor
