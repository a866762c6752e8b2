#include "partition/partition.h"

namespace harbor {

class Partition::Served final : public ServedLog {
 public:
  explicit Served(Partition& partition) : partition_(&partition) {}

  void Detach() {
    last_settings_ = partition_->state().settings;
    last_position_ = partition_->log.last();
    last_watermarks_ = partition_->watermarks;
    last_filters_ = partition_->peer_filters;
    partition_ = nullptr;
    watermark_moved_.Notify();
  }

  Future<Position> Submit(std::shared_ptr<Job> job) override {
    return closed() ? Gone<Position>() : partition_->executor.Submit(std::move(job));
  }

  Future<Position> Read(std::shared_ptr<Job> job) override {
    if (closed()) return Gone<Position>();
    return Start(partition_->scope, ReadCaughtUp(std::move(job)));
  }

  Position committed() const override { return closed() ? last_position_ : partition_->log.last(); }

  Task<Position> ConfirmLast() override {
    if (closed()) return Gone<Position>().Get();
    return Start(partition_->scope, partition_->ConfirmLast()).Get();
  }

  Task<std::vector<RunPtr>> ReadLog(Position from, size_t byte_limit, Priority priority) override {
    if (closed()) return Gone<std::vector<RunPtr>>().Get();
    return Start(partition_->scope, ReadConfirmed(from, byte_limit, priority)).Get();
  }

  std::optional<Position> Watermark(std::string_view peer) const override {
    return WatermarkOf(closed() ? last_watermarks_ : partition_->watermarks, peer);
  }

  const Filter& FilterAt(const Peer& peer) const override {
    const auto& told = closed() ? last_filters_ : partition_->peer_filters;
    const auto found = told.find(peer.name);
    return found == told.end() ? peer.filter : found->second;
  }

  bool Beat() override { return !closed() && partition_->executor.Beat(); }

  const Settings& settings() const override {
    return closed() ? last_settings_ : partition_->state().settings;
  }
  bool closed() const override { return partition_ == nullptr; }
  Signal& watermark_moved() override { return watermark_moved_; }

 private:
  template <class T>
  static Future<T> Gone() {
    return Failed<T>(Fault::kNotOwner, "the log has moved to another node");
  }

  Task<Position> ReadCaughtUp(std::shared_ptr<Job> job) {
    co_await partition_->landed.CatchUp();
    co_return co_await partition_->executor.Read(std::move(job));
  }

  Task<std::vector<RunPtr>> ReadConfirmed(Position from, size_t byte_limit, Priority priority) {
    // A former owner would show the log ending too early.
    co_await partition_->ConfirmLast();
    co_return co_await partition_->log.Read(from, byte_limit, priority);
  }

  Partition* partition_;
  Settings last_settings_;
  Position last_position_ = 0;
  Watermarks last_watermarks_;
  std::map<std::string, Filter> last_filters_;
  Signal watermark_moved_;
};

Partition::Partition(Tenure& own_tenure, TakenOver taken, EngineFactory& engines,
                     Repairer& repairer)
    : LogStore(own_tenure, taken, repairer, [this] { return log.last_change(); }),
      log(tenure, *directory, *writer, std::move(taken.landed)),
      applier(tenure, *directory, log, engines),
      landed(tenure, *directory, log, applier, proof, turn),
      executor(tenure, *directory, log, applier, proof, turn),
      trimmer(tenure, *directory, *writer, log, applier, catalog, watermarks),
      scope(tenure.CloseOnError()),
      served_(std::make_shared<Served>(*this)) {
  if (tenure.writable) scope.Spawn(BindSettings());
}

Partition::~Partition() {
  scope.Cancel();
  served_->Detach();
}

std::shared_ptr<ServedLog> Partition::served() const { return served_; }

uint64_t Partition::era() const {
  const Term* term = state().history.At(log.last());
  const uint64_t own = state().settings.role == Role::kPrimary ? state().settings.era : 0;
  return std::max(own, term != nullptr ? term->era : 0);
}

void Partition::SetWatermark(const std::string& peer, std::optional<Position> position) {
  if (position) {
    watermarks[peer] = *position;
  } else {
    watermarks.erase(peer);
  }
  served_->watermark_moved().Notify();
}

Task<Position> Partition::ConfirmLast() {
  co_await landed.CatchUp();
  co_await proof.Prove();
  co_return log.last();
}

Task<> Partition::Checkpoint() {
  co_await landed.CatchUp();
  if (tenure.writable) co_await log.Store();
  co_await trimmer.CheckpointNow();
  co_await repair->CollectGarbage();
}

Task<> Partition::BindSettings() {
  while (true) {
    while (tenure.cluster.settings().version <= state().settings.version) {
      co_await tenure.cluster.changed().Wait();
    }
    const auto in_turn = co_await turn.Lock();
    co_await landed.Revoke();
    Edit edit{.settings = tenure.cluster.settings()};
    const Settings& bound = state().settings;
    const bool promoted = bound.role != Role::kPrimary || bound.era != edit.settings->era;
    if (edit.settings->role == Role::kPrimary && promoted && whole()) {
      edit.term = NewTerm(*edit.settings, state().history, log.last());
    }
    co_await directory->Commit(std::move(edit)).Get();
  }
}

Task<> Partition::Rewind(Position last, uint64_t settings_version) {
  const auto in_turn = co_await turn.Lock();
  // The version keeps a delayed request from dropping entries that came later.
  if (state().settings.role != Role::kDeposed || state().settings.version != settings_version) {
    Fail(Fault::kRefused, "the cluster's settings changed while log {} was to go back", Raw(id()));
  }
  if (last >= log.last() && (last > 0 || !state().seed.copying)) {
    co_await proof.Prove();
    co_return;
  }
  const auto no_trimming = co_await trimmer.turn().Lock();
  if (last > 0 && (!whole() || last < state().checkpoints.front().high.position)) {
    Fail(Fault::kRefused, "log {} has no checkpoint as old as position {}", Raw(id()), last);
  }
  executor.Stop();
  co_await directory->Commit({.rewind_to = last}).Get();
  tenure.Close(Error(Fault::kNotOwner, fmt::format("going back to position {}", last)));
  Fail(Fault::kNotOwner, "log {} is going back; ask again", Raw(id()));
}

Task<> Partition::Quiesce() {
  executor.Stop();
  quiesced_ = co_await turn.Lock();
}

}  // namespace harbor
