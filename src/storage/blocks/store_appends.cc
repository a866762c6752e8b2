// Appends, and the fences that end them.

#include "storage/blocks/store.h"

namespace harbor {
namespace {

constexpr size_t kMaxUnsyncedBytes = 192 * kMiB;  // For commits, and again for all other appends.

}  // namespace

Task<Empty> Store::Append(AppendBlocks request) {
  const CopyId id = request.copy;
  CheckEpoch(id.log, id.epoch);
  CheckIncarnation(request.incarnation);
  const KnownCopy* known = Find(id);
  const bool too_old = !known && resting_.IsTooOld(id);
  if (deleted_.contains(id) || too_old || (known && !known->appendable)) {
    Fail(Fault::kRefused, "{} was deleted or takes no more appends", PathOf(id));
  }
  const uint64_t length = known ? known->accepted : 0;
  if (known && request.offset <= length && request.bytes.size() <= length - request.offset) {
    co_await AppendsFinished(id);
    known = Find(id);
    if (known && known->appendable) co_return Empty{};
    Fail(Fault::kRefused, "{} was deleted or takes no more appends", PathOf(id));
  }
  if (request.offset != length) {
    Fail(Fault::kRefused, "{} ends at {}, not at {}", PathOf(id), length, request.offset);
  }
  co_await Accept(std::move(request)).Get();
  co_return Empty{};
}

void Store::CheckEpoch(LogId log, Epoch epoch) {
  if (epoch < logs_[log].fence || GenerationOf(epoch) < generation_) {
    Fail(Fault::kFenced, "log {} has an owner later than epoch {}", Raw(log), Raw(epoch));
  }
}

void Store::CheckIncarnation(Incarnation incarnation) const {
  if (incarnation != incarnation_) Fail(Fault::kRefused, "this node has restarted");
}

// From here on the append counts for a fence, and goes on even if its caller is cancelled.
Future<> Store::Accept(AppendBlocks request) {
  const size_t size = request.bytes.size();
  if (!space_.Admits(request.priority, size)) {
    Fail(Fault::kNoSpace, "the disk is full: {} bytes are free", space_.free());
  }
  if (space_.MustAwaitCount(request.priority, size)) {
    Fail(Fault::kUnavailable, "the disk's space is still being counted");
  }
  if (UnsyncedBytes(request.priority) + size > kMaxUnsyncedBytes) {
    Fail(Fault::kUnavailable, "the disk is overloaded");
  }
  if (request.priority == Priority::kCommit) {
    scheduler_.NoteCommit();
    if (request.copy.kind == StreamKind::kLog) scheduler_.NoteDemand(size);
  }
  KnownLog& log = logs_[request.copy.log];
  const auto [place, added] = log.copies.try_emplace(request.copy, KnownCopy{.appendable = true});
  if (added && IsTable(request.copy)) resting_.NoteNew(request.copy);
  KnownCopy& copy = place->second;
  copy.accepted += size;
  const Future<> done;
  scope_.Spawn(Write(log, copy, {request.copy, request.offset, std::move(request.bytes)},
                     request.priority, done));
  return done;
}

// A copy's appends finish in order. Whatever the journal cannot take is synced in its own file.
Task<> Store::Write(KnownLog& log, KnownCopy& copy, JournalRecord record, Priority priority,
                    Future<> done) {
  const uint32_t turn = copy.turns++;
  const size_t size = record.bytes.size();
  space_.Take(size);
  space_.NoteAppend(size);
  UnsyncedBytes(priority) += size;
  std::optional<CommitWaits::Wait> wait;
  if (priority == Priority::kCommit) wait = commit_waits_.Begin();

  bool journaled = false;
  if (journal_.Takes(size)) {
    while (copy.ordered < turn) {
      co_await log.progress.Wait();
    }
    // Commits share the journal's write, so bulk appends wait for their turn here too.
    Result<DiskScheduler::Slot> slot = DiskScheduler::Slot();
    if (priority != Priority::kCommit)
      slot = co_await Try(scheduler_.AdmitToJournal(priority, size));
    if (slot.ok()) {
      copy.ordered = turn + 1;
      copy.journaled = true;
      log.progress.Notify();
      journaled = (co_await Try(journal_.Add(record))).ok();
    }
  }
  while (copy.finished < turn) {
    co_await log.progress.Wait();
  }
  Result<> result = Done{};
  if (!journaled && copy.appendable) {
    result = co_await Try(WriteOwnFile(copy, std::move(record), priority));
    writes_.Note(result);
  }
  if (result.ok() && !copy.appendable) result = Error(Fault::kIo, "the copy has lost bytes");

  if (result.ok()) {
    bytes_appended_ += size;
    copy.stored += size;
    copy.exists = true;
  } else {
    copy.appendable = false;
    space_.GiveBack(size);
  }
  if (priority == Priority::kCommit) log.failing = result.Is(Fault::kIo);
  if (wait) commit_waits_.End(*wait);
  UnsyncedBytes(priority) -= size;
  copy.finished = turn + 1;
  copy.ordered = std::max(copy.ordered, copy.finished);
  log.progress.Notify();
  done.Set(std::move(result));
}

Task<> Store::WriteOwnFile(KnownCopy& copy, JournalRecord record, Priority priority) {
  const size_t size = record.bytes.size();
  auto write = [files = files_, record = std::move(record), name_synced = copy.name_synced] {
    const auto file = files->OpenToWrite(record.copy, record.offset);
    file->Write(record.offset, record.bytes);
    file->Sync();
    if (!name_synced) files->SyncNames(Folder::Of(record.copy));
  };
  const Result<> written = co_await Try(scheduler_.Run(priority, size, std::move(write)));
  if (!written.ok()) {
    if (copy.journaled) journal_.Distrust();
    if (written.Is(Fault::kNoSpace)) space_.SetDeviceFree(0);
    throw Error(written.error());
  }
  copy.name_synced = true;
}

// Waits for the copy's appends that have been accepted so far.
Task<> Store::AppendsFinished(CopyId id) {
  const KnownCopy* copy = Find(id);
  const uint32_t turns = copy ? copy->turns : 0;
  while ((copy = Find(id)) && copy->finished < turns) {
    co_await logs_[id.log].progress.Wait();
  }
}

Task<FenceReply> Store::Fence(FenceLog request) {
  if (IsTable(request.copy)) Fail(Fault::kInvalid, "a table is never fenced");
  CheckEpoch(request.copy.log, request.epoch);
  logs_[request.copy.log].fence = request.epoch;
  co_await AppendsFinished(request.copy);
  const KnownCopy* copy = Find(request.copy);
  if (!loaded_ && !(copy && copy->turns > 0)) Fail(Fault::kIo, "this disk is not yet recovered");
  const NoteCommitted& noted = logs_[request.copy.log].committed;
  co_return FenceReply{incarnation_, copy ? std::optional(copy->accepted) : std::nullopt,
                       noted.copy == request.copy ? noted.length : 0};
}

Task<Empty> Store::Note(NoteCommitted request) {
  CheckEpoch(request.copy.log, request.copy.epoch);
  NoteCommitted& noted = logs_[request.copy.log].committed;
  if (std::tie(request.copy, request.length) > std::tie(noted.copy, noted.length)) noted = request;
  co_return Empty{};
}

Task<Empty> Store::Vouch(VouchForOwner request) {
  CheckEpoch(request.log, request.epoch);
  CheckIncarnation(request.incarnation);
  if (logs_[request.log].failing) Fail(Fault::kIo, "this node's disk is failing");
  co_return Empty{};
}

}  // namespace harbor
