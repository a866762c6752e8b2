#include "testkit/simulator/watched_files.h"

#include <set>

#include "node/host/log_host.h"

namespace harbor::simulate {
namespace {

// One node, between two starts.
using Life = std::pair<NodeId, Incarnation>;

class Files final : public FileStore {
 public:
  Files(DirectoryFiles& files, Site& site, Deployment& deployment)
      : files_(files),
        site_(site),
        verdict_(deployment.verdict()),
        compaction_delay_(deployment.plan().first_compaction_delay) {}

  LogId log() const override { return files_.log(); }
  bool writable() const override { return files_.writable(); }
  std::vector<std::string> List() const override { return files_.List(); }
  std::optional<uint64_t> SizeOf(const std::string& name) const override {
    return files_.SizeOf(name);
  }
  Task<Bytes> Read(std::string name, uint64_t offset, size_t size, Priority priority) override {
    return files_.Read(std::move(name), offset, size, priority);
  }
  Task<> WriteSmall(std::string name, Bytes bytes, bool append) override {
    return files_.WriteSmall(std::move(name), std::move(bytes), append);
  }
  Task<> Rename(std::string from, std::string to) override {
    return files_.Rename(std::move(from), std::move(to));
  }
  Task<> Remove(std::string name) override { return files_.Remove(std::move(name)); }
  std::unique_ptr<TableWriter> NewTable() override { return std::make_unique<Table>(*this); }

 private:
  class Table final : public TableWriter {
   public:
    explicit Table(Files& owner) : owner_(owner), table_(owner.files_.NewTable()) {}

    Task<> Add(Bytes part, Priority priority) override {
      co_await table_->Add(std::move(part), priority);
      lives_.merge(owner_.KnownLives());
      if (priority == Priority::kCompaction && owner_.compaction_delay_ > 0s) {
        co_await Sleep(std::exchange(owner_.compaction_delay_, {}));
      }
    }

    Task<> Finish(std::string name) override {
      std::set<Life> ended = lives_;
      for (const Life& life : owner_.KnownLives()) {
        ended.erase(life);
      }
      co_await table_->Finish(name);
      owner_.RequireNoHolderAmong(ended, name);
    }

   private:
    Files& owner_;
    std::unique_ptr<TableWriter> table_;
    std::set<Life> lives_;  // All that were known while parts were stored.
  };

  // The one that these files belong to, while it is served.
  const OpenLog* FindOpenLog() const {
    for (const Node& node : site_.nodes()) {
      if (!node.Find(log())) continue;
      const OpenLog& open_log = dynamic_cast<LogHost&>(node.core->logs()).Get(log()).open_log;
      if (&open_log.context.claim == &files_.claim()) return &open_log;
    }
    return nullptr;
  }

  std::set<Life> KnownLives() const {
    std::set<Life> lives;
    const OpenLog* open_log = FindOpenLog();
    if (open_log == nullptr) return lives;
    for (const auto& [id, member] : open_log->context.cluster.view().members) {
      lives.emplace(id, member.incarnation);
    }
    return lives;
  }

  void RequireNoHolderAmong(const std::set<Life>& ended, const std::string& name) const {
    const OpenLog* open_log = FindOpenLog();
    if (open_log == nullptr) return;
    const DirectoryState& state = open_log->state();
    for (const CopyId& id : state.files.at(name).extents) {
      const Extent extent = state.extents.at(id);
      for (const Holder& holder : extent.holders) {
        verdict_.Require(!ended.contains({holder.node, holder.incarnation}),
                         "{}: {} is finished on {}, which has restarted since it took its copy",
                         site_.ledger(log()).name(), name, site_.node(holder.node).name());
      }
    }
  }

  DirectoryFiles& files_;
  Site& site_;
  Verdict& verdict_;
  Duration compaction_delay_;
};

}  // namespace

std::unique_ptr<FileStore> WatchedFiles(DirectoryFiles& files, Site& site, Deployment& deployment) {
  return std::make_unique<Files>(files, site, deployment);
}

}  // namespace harbor::simulate
