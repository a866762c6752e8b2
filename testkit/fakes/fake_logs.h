#pragma once

// For tests: logs that keep real state in memory, and whose jobs the test finishes or fails.

#include <deque>

#include "log/owner/receipt_numbers.h"
#include "log/owner/served_log.h"
#include "log/state/key_waiters.h"
#include "log/state/patch.h"
#include "log/state/rows.h"
#include "log/state/workspace.h"

namespace harbor::resp {

class FakeRows final : public Snapshot {
 public:
  void Apply(const Run& run) {
    RowChange change;
    ForEachEffect(run.entries, [&](const Effect& effect) {
      change.Assign(effect);
      if (change.op == RowChange::Op::kPut) {
        rows_[change.key] = change.value_head + Bytes(change.value_tail);
      } else if (change.op == RowChange::Op::kDelete) {
        rows_.erase(change.key);
      } else if (change.op == RowChange::Op::kPatch) {
        ApplyPatch(change.value_head + Bytes(change.value_tail), rows_.at(change.key));
      } else if (change.op == RowChange::Op::kDeletePrefix) {
        rows_.erase(rows_.lower_bound(change.key), rows_.lower_bound(PrefixEnd(change.key)));
      }
    });
    applied_ = {run.last, run.last_time_ms};
  }

  Applied applied() const override { return applied_; }

  std::optional<Bytes> Get(BytesView row_key) const override {
    if (unreadable) Fail(Fault::kUnavailable, "five blocks are lost");
    const auto found = rows_.find(row_key);
    return found == rows_.end() ? std::nullopt : std::optional(found->second);
  }

  void Scan(BytesView from, BytesView to,
            const std::function<bool(BytesView, BytesView)>& visit) const override {
    for (auto row = rows_.lower_bound(from); row != rows_.end(); ++row) {
      if ((!to.empty() && row->first >= to) || !visit(row->first, row->second)) return;
    }
  }

  void Walk(BytesView from, BytesView to, const RowVisitor& visit,
            const GapVisitor& gap) const override {
    if (deleted_rows == 0 || gap(from, deleted_rows)) Scan(from, to, visit);
  }

  bool unreadable = false;
  size_t deleted_rows = 0;  // Each walk passes so many first.

 private:
  std::map<Bytes, Bytes, std::less<>> rows_;
  Applied applied_;
};

// What outlives a log's owner.
struct FakeStore {
  std::shared_ptr<FakeRows> rows = std::make_shared<FakeRows>();
  std::vector<std::shared_ptr<const Run>> runs;
  Position first = 1;
  std::map<Position, TermId> terms = {{0, TermId{}}};  // Each holds up to the next.
  std::optional<Position> forked_at;
};

class FakeLog final : public ServedLog {
 public:
  struct Pending {
    std::shared_ptr<Job> job;
    bool read;
    Future<Position> done;
  };

  FakeLog(FakeStore& store, const Settings& settings)
      : store_(store), settings_(settings), workspace_(Workspace::Create(*store.rows)) {}

  // Runs the oldest pending job, or with `index` a later one.
  void RunNext(size_t index = 0) {
    const Pending next = Take(index);
    if (next.read) {
      next.job->Run(Reading::Create(store_.rows, WallNow())->transaction());
    } else {
      Commit(*next.job);
    }
    next.done.Set(last());
  }

  void FailNext(Fault fault) { Take(0).done.Set(Error(fault, "as the test asked")); }

  void CommitAndLoseReply() {
    Commit(*pending.front().job);
    FailNext(Fault::kUnknownOutcome);
  }

  void Close() {
    closed_ = true;
    while (!pending.empty()) {
      FailNext(Fault::kNotOwner);
    }
    moved_.Notify();
  }

  void SetWatermark(const std::string& peer, Position position) {
    watermarks_[peer] = position;
    last_receipts_[peer] = NextReceiptNumber();
    moved_.Notify();
  }

  void ForgetWatermark(const std::string& peer) {
    watermarks_.erase(peer);
    moved_.Notify();
  }

  void SetDisksFull(bool full) { workspace_->SetDisksFull(full); }
  Position last() const { return store_.rows->applied().position; }

  Future<Position> Submit(std::shared_ptr<Job> job) override { return Add(std::move(job), false); }
  Future<Position> Read(std::shared_ptr<Job> job) override { return Add(std::move(job), true); }
  Instant TickAfter(Instant time, Duration period) const override {
    return has_ticks ? time + period - time.time_since_epoch() % period : Instant{};
  }

  std::shared_ptr<KeyWaiters> waiters() override { return waiters_; }

  Task<Position> ConfirmLast() override {
    if (closed_) Fail(Fault::kNotOwner, "closed");
    co_return last();
  }

  Task<std::vector<std::shared_ptr<const Run>>> ReadLog(Position from, size_t, Priority) override {
    if (from < store_.first) Fail(Fault::kNotFound, "the log starts at {}", store_.first);
    auto runs = store_.runs;
    std::erase_if(runs, [&](const auto& run) { return run->last < from; });
    co_return runs;
  }

  TermId TermAt(Position position) const override {
    return position <= last() ? std::prev(store_.terms.upper_bound(position))->second : TermId{};
  }

  bool MayHaveForkedBy(Position position) const override {
    return store_.forked_at && *store_.forked_at <= position;
  }

  std::optional<Position> Watermark(std::string_view peer) const override {
    ++watermark_reads;
    const auto found = watermarks_.find(peer);
    return found == watermarks_.end() ? std::nullopt : std::optional(found->second);
  }

  const Filter& FilterAt(const Peer& peer) const override {
    return copy_filter ? *copy_filter : peer.filter;
  }

  bool KnowsFilterOf(std::string_view /*peer*/) const override { return knows_filters; }

  uint64_t LastReceiptFrom(std::string_view peer) const override {
    const auto found = last_receipts_.find(peer);
    return found == last_receipts_.end() ? 0 : found->second;
  }

  bool Beat() override {
    if (closed_ || !settings_.TakesWrites()) return false;
    workspace_->Begin(store_.rows, WallNow());
    Finish(/*heartbeat=*/true);
    return true;
  }

  const Settings& settings() const override { return settings_; }
  Position committed() const override { return last(); }
  bool closed() const override { return closed_; }
  Signal& watermark_moved() override { return moved_; }

  // Unless set, jobs finish as they arrive.
  bool manual = false;
  // Fails every Submit.
  std::optional<Fault> refusal;
  // What every peer says that it keeps, if that is not what the settings ask.
  std::optional<Filter> copy_filter;
  bool knows_filters = true;
  bool has_ticks = false;
  std::deque<Pending> pending;
  size_t jobs = 0;
  mutable size_t watermark_reads = 0;

 private:
  Future<Position> Add(std::shared_ptr<Job> job, bool read) {
    ++jobs;
    const Future<Position> done;
    if (closed_ || (refusal && !read)) {
      done.Set(Error(closed_ ? Fault::kNotOwner : *refusal, "refused"));
      return done;
    }
    pending.push_back({std::move(job), read, done});
    if (!manual) RunNext(pending.size() - 1);
    return done;
  }

  Pending Take(size_t index) {
    Pending taken = std::move(pending.at(index));
    pending.erase(pending.begin() + index);
    return taken;
  }

  void Commit(Job& job) {
    workspace_->SetTerm(std::prev(store_.terms.upper_bound(last() + 1))->second);
    job.Run(workspace_->Begin(store_.rows, WallNow()));
    Finish(/*heartbeat=*/false);
  }

  void Finish(bool heartbeat) {
    if (const auto run = workspace_->Finish(heartbeat)) {
      store_.rows->Apply(*run);
      store_.runs.push_back(run);
      waiters_->Note(*run);
      // A watermark past the end stands for a peer that confirms each entry as it comes.
      for (const auto& [peer, watermark] : watermarks_) {
        if (watermark >= run->last) SetWatermark(peer, watermark);
      }
    }
  }

  FakeStore& store_;
  const Settings& settings_;
  std::unique_ptr<Workspace> workspace_;
  std::map<std::string, Position, std::less<>> watermarks_;
  std::map<std::string, uint64_t, std::less<>> last_receipts_;
  const std::shared_ptr<KeyWaiters> waiters_ = std::make_shared<KeyWaiters>();
  bool closed_ = false;
  Signal moved_;
};

// Node "here" of a cluster with one other node, "there", and the peers "dr" and "audit". It starts
// with both logs: the tag {b} is in log 0, and {a} in log 1.
class FakeRouter final : public LogRouter {
 public:
  FakeRouter() {
    view_.settings = {.version = 1, .name = "primary", .logs = 2, .role = Role::kPrimary};
    view_.settings.peers = {{.name = "dr"}, {.name = "audit"}};
    view_.members[self()] = {.name = "here", .client_address = "127.0.0.1:1", .up = true};
    view_.members[NodeIdOf("there")] = {.name = "there", .client_address = "127.0.0.1:2"};
    SetUp("there", true);
    Open(0);
    Open(1);
  }

  FakeLog& log(uint32_t log) { return *logs_.at(log); }
  FakeStore& store(uint32_t log) { return stores_.at(log); }
  Settings& settings() { return view_.settings; }

  void Open(uint32_t log) {
    logs_.at(log) = std::make_shared<FakeLog>(stores_.at(log), view_.settings);
    SetOwner(log, "here");
  }

  void Close(uint32_t log) {
    std::exchange(logs_.at(log), nullptr)->Close();
    changed_.Notify();
  }

  void SetOwner(uint32_t log, std::string_view name) {
    view_.Merge({OwnerKey(LogId{log}), PackMeta(Owner{NodeIdOf(name)}), ++revision_});
    changed_.Notify();
  }

  void SetWait(std::string reason) { wait_ = {Now(), std::move(reason)}; }

  void SetUp(std::string_view name, bool up) {
    view_.members.at(NodeIdOf(name)).up = up;
    changed_.Notify();
  }

  void SetDuty(std::string_view name, Duty duty) {
    view_.members.at(NodeIdOf(name)).duty = duty;
    changed_.Notify();
  }

  std::shared_ptr<ServedLog> Find(LogId log) override { return logs_.at(Raw(log)); }
  std::optional<Wait> WaitOf(LogId /*log*/) const override { return wait_; }
  const View& view() const override { return view_; }
  WallMs Date() const override { return WallNow(); }
  NodeId self() const override { return NodeIdOf("here"); }
  Signal& changed() override { return changed_; }

 private:
  std::optional<Wait> wait_;
  View view_;
  MetaStore::Revision revision_ = 0;
  std::array<FakeStore, 2> stores_;
  std::array<std::shared_ptr<FakeLog>, 2> logs_;
  Signal changed_;
};

}  // namespace harbor::resp
