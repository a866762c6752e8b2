// Completing a copy whose writer is gone.

#include <algorithm>

#include "storage/blocks/store.h"

namespace harbor {
namespace {

// Writes nothing that the disk has already, since a power cut could tear it.
void WriteWhatIsMissing(CopyFiles& files, const CompleteCopy& request) {
  const auto file = files.OpenToWrite(request.copy, request.offset);
  file->Sync();
  file->Uncache();
  const Bytes old = file->Read(request.offset, request.bytes.size());
  const size_t same = std::ranges::mismatch(old, request.bytes).in1 - old.begin();
  if (same < request.bytes.size()) {
    file->Write(request.offset + same, BytesView(request.bytes).substr(same));
    file->Sync();
  }
  files.SyncNames(Folder::Of(request.copy));
}

}  // namespace

Task<Empty> Store::Complete(CompleteCopy request) {
  const CopyId id = request.copy;
  if (request.epoch <= id.epoch) Fail(Fault::kInvalid, "only a later owner completes a copy");
  co_await Fence({request.epoch, id});
  CheckEpoch(id.log, request.epoch);
  KnownCopy* copy = Find(id);
  if (!copy || !copy->exists || deleted_.contains(id)) {
    Fail(Fault::kNotFound, "there is no {}", PathOf(id));
  }
  if (request.offset > copy->stored) {
    Fail(Fault::kRefused, "{} ends at {}, before {}", PathOf(id), copy->stored, request.offset);
  }
  // From here on it counts for a fence, and goes on even if its caller is cancelled.
  copy->appendable = false;
  copy->accepted = std::max(copy->accepted, request.offset + request.bytes.size());
  const Future<> done;
  scope_.Spawn(WriteCompletion(logs_[id.log], *copy, std::move(request), done));
  co_await done.Get();
  co_return Empty{};
}

// It takes a turn as an append does, so fences and removals wait for it.
Task<> Store::WriteCompletion(KnownLog& log, KnownCopy& copy, CompleteCopy request, Future<> done) {
  const uint32_t turn = copy.turns++;
  while (copy.finished < turn) {
    co_await log.progress.Wait();
  }
  const size_t size = request.bytes.size();
  const uint64_t end = request.offset + size;
  auto write = [files = files_, request = std::move(request)] {
    WriteWhatIsMissing(*files, request);
  };
  Result<> written = co_await Try(scheduler_.Run(Priority::kCommit, size, std::move(write)));
  if (!written.ok() && copy.journaled) journal_.Distrust();
  if (written.ok() && end > copy.stored) {
    space_.Take(end - copy.stored);
    copy.stored = end;
  }
  copy.ordered = copy.finished = turn + 1;
  log.progress.Notify();
  done.Set(std::move(written));
}

}  // namespace harbor
