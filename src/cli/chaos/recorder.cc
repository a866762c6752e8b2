#include "cli/chaos/recorder.h"

#include <fmt/ranges.h>

#include "cli/chaos/checker.h"

namespace harbor::load {
namespace {

constexpr uint32_t kOperationsPerGroup = 400;
constexpr size_t kRecentHandoffs = 8;

void Count(const Group& group, Findings& findings) {
  for (const std::vector<Operation>& operations : group.operations) {
    for (const Operation& operation : operations) {
      constexpr const char* kWrites[] = {"writes", "writes_refused", "writes_unknown"};
      ++findings.counts[operation.is_write() ? kWrites[Raw(operation.outcome)] : "reads"];
    }
  }
  findings.counts["standby_reads"] += group.snapshots.size();
}

void Print(const Group& group, std::ostream& out) {
  for (size_t object = 0; object < group.operations.size(); ++object) {
    for (const Operation& operation : group.operations[object]) {
      out << fmt::format("  {} {} {:08x}\n", kObjectNames[object], Describe(operation),
                         fmt::join(operation.state.tokens, " "));
    }
  }
  for (const Snapshot& snapshot : group.snapshots) {
    out << fmt::format("  standby {} counter {}, list {}, ledger {}\n", Describe(snapshot.span),
                       snapshot.states[kCounter].version, snapshot.states[kList].version,
                       snapshot.states[kLedger].version);
  }
}

}  // namespace

Site::Site(std::string name, std::vector<std::string> servers)
    : name_(std::move(name)),
      servers_(std::move(servers)),
      router_(servers_, {}),
      owners_(logs()) {}

void Site::NoteOwner(uint32_t log, const std::string& server, Span span) {
  const std::lock_guard lock(mutex_);
  Owner& owner = owners_[log];
  // A late reply from a former owner is no handoff.
  if (owner.server == server || span.start < owner.since) return;
  if (!owner.server.empty()) {
    ++handoffs_;
    if (recent_.size() == kRecentHandoffs) recent_.pop_front();
    recent_.push_back({log, owner.server});
  }
  owner = {server, span.end};
}

std::optional<Site::Handoff> Site::TakeHandoff() {
  const std::lock_guard lock(mutex_);
  if (recent_.empty()) return std::nullopt;
  const Handoff handoff = recent_.back();
  recent_.pop_back();
  return handoff;
}

Recorder::Recorder(std::string prefix, Site& source, Site& standby)
    : prefix_(std::move(prefix)),
      source_(source),
      standby_(standby),
      logs_(source.logs()),
      operation_counts_(source.logs()) {}

uint32_t Recorder::NewestGroup(uint32_t log) {
  const std::lock_guard lock(mutex_);
  return operation_counts_[log] / kOperationsPerGroup;
}

Bytes Recorder::Key(uint32_t log, uint32_t group, std::string_view name) const {
  const Bytes tag = KeyInSlot(fmt::format("{}:{}:{}:", prefix_, log, group), source_.SlotOf(log));
  return fmt::format("{{{}}}{}", tag, name);
}

void Recorder::Add(uint32_t log, uint32_t group, Object object, Operation operation) {
  const std::lock_guard lock(mutex_);
  ++operation_counts_[log];
  logs_[log].groups[group].operations[object].push_back(std::move(operation));
}

void Recorder::Add(uint32_t log, uint32_t group, Snapshot snapshot) {
  const std::lock_guard lock(mutex_);
  logs_[log].groups[group].snapshots.push_back(std::move(snapshot));
}

void Recorder::Add(uint32_t log, Reading reading) {
  const std::lock_guard lock(mutex_);
  logs_[log].readings.push_back(reading);
}

void Recorder::Add(uint32_t log, SeenEntry entry) {
  const std::lock_guard lock(mutex_);
  logs_[log].entries.push_back(entry);
}

void Recorder::AddCover(uint32_t log, Span span) {
  const std::lock_guard lock(mutex_);
  logs_[log].covers.push_back(span);
}

void Recorder::AddCheck(const std::string& kind) {
  const std::lock_guard lock(mutex_);
  ++checks_[kind];
}

void Recorder::AddError(const std::string& text) {
  const std::lock_guard lock(mutex_);
  errors_.Add(text);
}

void Recorder::AddViolation(const std::string& text) {
  const std::lock_guard lock(mutex_);
  violations_.Add(text);
}

void Recorder::Check(Findings& findings, std::ostream& evidence) {
  const std::lock_guard lock(mutex_);
  findings.errors.Merge(errors_);
  findings.violations.Merge(violations_);
  for (const auto& [kind, count] : checks_) {
    findings.counts[kind] += count;
  }
  for (uint32_t log = 0; log < logs_.size(); ++log) {
    const LogHistory& history = logs_[log];
    findings.counts["waits"] += history.covers.size();
    findings.counts["positions"] += history.readings.size();
    findings.counts["entries"] += history.entries.size();
    for (const std::string& problem :
         {CheckReadings(history.readings), CheckEntries(history.entries)}) {
      if (!problem.empty()) findings.violations.Add(fmt::format("log {}: {}", log, problem));
    }
    for (const auto& [number, group] : history.groups) {
      Count(group, findings);
      const std::string problem = CheckGroup(group, history.covers);
      if (problem.empty()) continue;
      const std::string text = fmt::format("log {}, {}{}", log, Key(log, number, ""), problem);
      findings.violations.Add(text);
      evidence << text << '\n';
      Print(group, evidence);
    }
  }
}

}  // namespace harbor::load
