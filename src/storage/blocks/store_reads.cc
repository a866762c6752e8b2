// Reads of copies.

#include <spdlog/spdlog.h>

#include "storage/blocks/copy_reads.h"
#include "storage/blocks/store.h"

namespace harbor {

Task<Bytes> Store::Read(ReadBlocks request) {
  if (request.priority == Priority::kScrub && request.offset == 0) {
    co_await PrepareForScrub(request.copy);
  }
  ReadRanges one{request.copy, {{request.offset, request.size}}, request.priority};
  Salvaged read = co_await ReadWhatIsLeft(std::move(one));
  if (read.unreadable_until > 0) Fail(Fault::kIo, "{} has a bad sector", PathOf(request.copy));
  co_return std::move(read.bytes);
}

Task<Salvaged> Store::Salvage(SalvageBlocks request) {
  ReadRanges one{request.copy, {{request.offset, request.size}}};
  Salvaged read = co_await ReadWhatIsLeft(std::move(one));
  // Such a disk may come back whole, so its errors must not pass for lost sectors.
  if (read.unreadable_until > 0 && co_await reads_.FailsNow()) {
    Fail(Fault::kIo, "this disk fails to read");
  }
  co_return read;
}

Task<Bytes> Store::ReadMany(ReadRanges request) {
  co_return (co_await ReadWhatIsLeft(std::move(request))).bytes;
}

// What a scrub passes must be on the disk itself, and not only in the journal or the system's
// cache. An append whose sync failed has left its bytes there too.
Task<> Store::PrepareForScrub(CopyId id) {
  auto sync = [files = files_, id] { SyncCopies(*files, {id}); };
  const Result<> synced = co_await Try(scheduler_.Run(Priority::kScrub, 0, std::move(sync)));
  if (!synced.ok()) {
    if (journal_.Holds(id)) journal_.Distrust();
    // That is no sign of damage: the disk may only have turned read-only.
    Fail(Fault::kUnavailable, "{} cannot be synced: {}", PathOf(id), synced.error().what());
  }
  co_await scheduler_.Run(Priority::kScrub, 0,
                          [files = files_, id] { files->OpenToRead(id)->Uncache(); });
}

// Opens the file each time, since an open one would hide its removal.
Task<Salvaged> Store::ReadWhatIsLeft(ReadRanges request) {
  const CopyId id = request.copy;
  const KnownCopy* copy = Find(id);
  if (copy ? !copy->exists : !resting_.MayHave(id)) {
    Fail(Fault::kNotFound, "there is no {}", PathOf(id));
  }
  const bool resting = copy == nullptr;
  const size_t cost = resting ? LikelyBytes(request.ranges) : Clip(request.ranges, copy->stored);
  if (request.priority == Priority::kRead && cached_.Takes(cost) && files_->IsAllInFile(id)) {
    if (std::optional<Bytes> reply = co_await cached_.Read(request)) {
      scheduler_.NoteDemand(cost);
      co_return Salvaged{std::move(*reply)};
    }
  }
  // The loop will free it, and has pages to reuse. A disk thread would fault in new ones.
  Bytes room;
  room.reserve(std::min(cost, kMaxMessageBytes));
  const bool sums = request.sum.has_value();
  auto read = [files = files_, id, resting, ranges = std::move(request.ranges),
               sum = std::move(request.sum), room = std::move(room)]() mutable {
    const auto file = files->OpenToRead(id);
    if (resting) room.reserve(Clip(ranges, file->Size()));
    Joined joined = ReadJoined(*file, ranges, std::move(room));
    if (sum && !joined.early_end) joined.bytes = SumOf(joined.bytes, ranges, *sum);
    return joined;
  };
  auto joined = co_await Try(scheduler_.Run(request.priority, cost, std::move(read)));
  if (!resting && joined.Is(Fault::kNotFound)) NoteLoss(id, std::nullopt);
  if (!resting && joined->early_end) NoteLoss(id, joined->early_end);
  if (sums && joined->early_end) Fail(Fault::kIo, "a cell is missing");
  if (request.priority == Priority::kRepair) bytes_read_for_repair_ += joined->bytes.size();
  co_return Salvaged{std::move(joined->bytes), joined->unreadable_until};
}

Task<std::vector<Bytes>> Store::ReadSmall(ReadCopies request) {
  size_t total = 0;
  for (const CopyRange& read : request.reads) {
    total += std::min<uint64_t>(read.range.size, kMaxMessageBytes);
  }
  if (total >= kMaxMessageBytes) Fail(Fault::kInvalid, "{} bytes are too many to read", total);
  if (std::optional<std::vector<Bytes>> replies = open_tables_.Read(request.reads)) {
    scheduler_.NoteDemand(total);
    co_return std::move(*replies);
  }
  auto read = [files = files_, reads = std::move(request.reads)] {
    return ReadEach(files->disk(), reads);
  };
  EachRead each = co_await scheduler_.Run(Priority::kRead, total, std::move(read));
  for (auto& [copy, file] : each.cached) {
    if (!deleted_.contains(copy)) open_tables_.Keep(copy, std::move(file));
  }
  co_return std::move(each.replies);
}

// The file has at most `length` bytes, or is gone.
void Store::NoteLoss(const CopyId& id, std::optional<uint64_t> length) {
  KnownCopy* copy = Find(id);
  if (!copy || copy->deleting) return;
  if (!std::exchange(warned_of_loss_, true)) {
    spdlog::warn("{} was removed or cut short from outside; others may be too", PathOf(id));
  }
  const uint64_t left = std::min(copy->stored, length.value_or(0));
  space_.GiveBack(copy->stored - left);
  copy->stored = left;
  copy->exists = length.has_value();
  copy->appendable = false;
}

}  // namespace harbor
