#include "storage/blocks/block_store.h"

#include <spdlog/spdlog.h>

#include "core/runtime/ready.h"
#include "storage/blocks/local_cache.h"
#include "storage/blocks/store.h"

namespace harbor {
namespace {

constexpr Duration kWatchPeriod = 1s;
constexpr Duration kCountPatience = 200ms;

}  // namespace

Store::Store(std::shared_ptr<Disk> disk, Incarnation incarnation, const BlockStoreOptions& options)
    : ballast_(std::make_shared<Ballast>(disk)),
      files_(std::make_shared<CopyFiles>(ballast_, options.extra_open_copies)),
      writes_(disk),
      reads_(disk, writes_),
      cached_(std::move(disk)),
      local_cache_(options.cache),
      incarnation_(incarnation),
      space_(options),
      resting_(logs_, space_, options.rest_after),
      journal_(files_, options.journal_bytes, options.sync_interval) {}

Task<> Store::Start() {
  const Result<> loaded = co_await Try(Load());
  if (loaded.Is(Fault::kRefused)) throw Error(loaded.error());
  if (!loaded.ok()) spdlog::warn("cannot load the blocks yet: {}", loaded.error().what());
  scope_.Spawn(CountAllResting());
  // A full disk takes much longer, and is served meanwhile.
  if (!space_.counted()) co_await count_ended_.WaitFor(kCountPatience);
  co_await MeasureSpace();
  scope_.Spawn(Watch());
  scope_.Spawn(writes_.Run());
  scope_.Spawn(reads_.Run());
}

void Store::Serve(RpcServer& server) {
  server.Handle<AppendBlocks>([this](auto request) { return Append(std::move(request)); });
  server.Handle<ReadBlocks>([this](auto request) { return Read(request); });
  server.Handle<SalvageBlocks>([this](auto request) { return Salvage(request); });
  server.Handle<ReadRanges>([this](auto request) { return ReadMany(std::move(request)); });
  server.Handle<ReadCheckedRanges>(
      [this](auto request) { return checked_.Read(std::move(request)); });
  server.Handle<ReadCopies>([this](auto request) { return ReadSmall(std::move(request)); });
  server.Handle<FenceLog>([this](auto request) { return Fence(request); });
  server.Handle<CompleteCopy>([this](auto request) { return Complete(std::move(request)); });
  server.Handle<NoteCommitted>([this](auto request) { return Note(request); });
  server.Handle<VouchForOwner>([this](auto request) { return Vouch(request); });
  server.Handle<DeleteCopies>([this](auto request) { return Delete(std::move(request)); });
  server.Handle<ListCopies>([this](auto request) { return List(request.log); });
  server.Handle<ListDirectories>([this](auto request) { return Ready(Directories(request.log)); });
  server.Handle<ListCopiesOfLogs>([this](auto request) { return ListSome(request.logs); });
  server.Handle<ListLogs>([this](ListLogs) { return Ready(Logs()); });
  server.Handle<SummarizeCopies>([this](auto request) { return Summarize(request); });
}

BlockStore::Usage Store::usage() const {
  return {space_.used(),     space_.free(),    space_.fullness(), bytes_read_for_repair_,
          scheduler_.busy(), space_.reserve(), space_.headroom()};
}

std::string Store::write_problem() const {
  const std::string problem = writes_.problem();
  return problem.empty() ? load_problem_ : problem;
}

// Lists the copies even if the journal cannot be read, so that they can still be read and deleted.
Task<> Store::Load() {
  Result<> recovered = co_await Try(journal_.Recover());
  const auto logs = co_await Blocking([files = files_] { return files->ListLogs(); });
  for (const LogId log : logs) {
    resting_.Expect(log);
    const Mutex::Guard no_removals = co_await logs_[log].removing.Lock();
    Adopt(logs_[log], co_await Blocking([files = files_, log] { return files->List({log}); }));
  }
  if (!recovered.ok()) throw Error(recovered.error());
  loaded_ = true;
}

Task<> Store::CountAllResting() {
  for (const auto& [id, log] : logs_) {
    // After an error of the disk's, it is left until the log's owner asks.
    while (!resting_.Counted(id) && (co_await Try(List(id))).Is(Fault::kUnavailable)) {
      co_await Sleep(kWatchPeriod);
    }
  }
  space_.NoteCounted();
  count_ended_.Notify();
}

Task<> Store::MeasureSpace() {
  const Result<> measured = co_await Try(ballast_->Measure(space_));
  journal_.AllowTails(measured.ok() && space_.fullness() == Fullness::kRoomy);
  if (!local_cache_) co_return;
  space_.SetCached(co_await Blocking([cache = local_cache_, limit = space_.CacheLimit(),
                                      now = Now()] { return cache->Tidy(limit, now); }));
}

Task<> Store::Watch() {
  while (true) {
    co_await Sleep(kWatchPeriod);
    const bool was_replayed = journal_.recovered();
    Result<> loaded = co_await Try(loaded_ ? journal_.Recover() : Load());
    // A late replay brings back the copies that were deleted meanwhile.
    if (!was_replayed && journal_.recovered()) loaded = co_await Try(Load());
    load_problem_ = loaded.Is(Fault::kIo) ? loaded.error().what() : "";
    resting_.PutOldToRest();
    open_tables_.CloseOld();
    co_await Blocking([files = files_] { files->WriteTails(); });
    co_await MeasureSpace();
    co_await journal_.CheckFiles();
  }
}

Task<std::unique_ptr<BlockStore>> BlockStore::Open(std::shared_ptr<Disk> disk, RpcServer& server,
                                                   Incarnation incarnation,
                                                   BlockStoreOptions options) {
  auto store = std::make_unique<Store>(std::move(disk), incarnation, options);
  co_await store->Start();
  store->Serve(server);
  co_return store;
}

}  // namespace harbor
