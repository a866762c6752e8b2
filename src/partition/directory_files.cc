#include "partition/directory_files.h"

#include <algorithm>

namespace harbor {
namespace {

// So that an extent is stored again before the next one loses a holder too.
constexpr uint64_t kRewriteSpeedup = 4;

class Table final : public FileStore::TableWriter {
 public:
  Table(Tenure& tenure, Directory& directory, DirectoryFiles::Pace pace)
      : tenure_(tenure), directory_(directory), pace_(std::move(pace)) {}

  Task<> Add(Bytes part, Priority priority) override {
    priority_ = priority;
    parts_.push_back(co_await Store(std::move(part), 1));
    co_await Mend();
  }

  Task<> Finish(std::string name) override {
    co_await Mend();
    Edit::WriteFile write{.name = std::move(name)};
    std::vector<Draft> drafts;
    for (const Held& part : std::exchange(parts_, {})) {
      write.extents.push_back(part->stored.extent);
      drafts.push_back(part->stored.draft);
    }
    co_await directory_.Commit({.write_file = std::move(write)}, std::move(drafts)).Get();
  }

 private:
  using Held = std::shared_ptr<UnfinishedExtents::Entry>;

  Task<Held> Store(Bytes payload, uint64_t speedup) {
    const WritePace pace = [this, speedup] { return speedup * pace_(priority_); };
    DraftExtent stored = co_await WriteTableExtent(tenure_.cluster, tenure_.ids, std::move(payload),
                                                   priority_, Layout::kLayeredCells, pace);
    co_return tenure_.unfinished.Add(std::move(stored));
  }

  // Repair cannot rebuild an unfinished table, which may take minutes. Its first extents could
  // lose one holder after another, and then take the place of tables that are whole.
  Task<> Mend() {
    while (Held* part = FindWeakened()) {
      co_await Rewrite(*part);
    }
  }

  // A holder that has restarted may have done so on a new disk.
  Held* FindWeakened() {
    const auto has_left = [this](const Holder& holder) {
      return !tenure_.cluster.StillRuns(holder.node, holder.incarnation);
    };
    for (Held& part : parts_) {
      if (part->abandoned || std::ranges::any_of(part->stored.extent.holders, has_left))
        return &part;
    }
    return nullptr;
  }

  // Throws if too much is lost. The engine then starts again from the files that it had.
  Task<> Rewrite(Held& part) {
    const Extent old = part->stored.extent;
    Bytes payload = co_await ReadTableExtent(tenure_.cluster, old, 0, old.payload_bytes, priority_,
                                             tenure_.ReportDamage());
    part = co_await Store(std::move(payload), kRewriteSpeedup);
    tenure_.Release(old.holders);
  }

  Tenure& tenure_;
  Directory& directory_;
  DirectoryFiles::Pace pace_;
  Priority priority_ = Priority::kFlush;
  std::vector<Held> parts_;
};

}  // namespace

const StoredFile& DirectoryFiles::Find(const std::string& name) const {
  const StoredFiles& files = directory_.state().files;
  const auto found = files.find(name);
  if (found == files.end()) Fail(Fault::kNotFound, "there is no file {}", name);
  return found->second;
}

std::vector<std::string> DirectoryFiles::List() const {
  std::vector<std::string> names;
  for (const auto& [name, file] : directory_.state().files) {
    names.push_back(name);
  }
  return names;
}

std::optional<uint64_t> DirectoryFiles::SizeOf(const std::string& name) const {
  if (!directory_.state().files.contains(name)) return std::nullopt;
  return Find(name).size;
}

std::vector<ExtentRange> DirectoryFiles::Locate(const FileRange& range) const {
  const DirectoryState& state = directory_.state();
  const auto found = state.files.find(range.name);
  if (found == state.files.end() || found->second.extents.empty()) return {};
  const std::vector<CopyId>& ids = found->second.extents;
  Ends& ends = ends_[range.name];
  if (ends.offsets.empty() || ends.first_extent != ids.front()) {
    ends = {ids.front()};
    for (uint64_t end = 0; const CopyId& id : ids) {
      ends.offsets.push_back(end += state.extents.at(id).payload_bytes);
    }
  }
  std::vector<ExtentRange> pieces;
  uint64_t offset = range.offset;
  size_t left = range.size;
  size_t i = std::ranges::upper_bound(ends.offsets, offset) - ends.offsets.begin();
  for (; i < ids.size() && left > 0; ++i) {
    const size_t size = std::min(left, ends.offsets[i] - offset);
    pieces.push_back({state.extents.at(ids[i]), offset - (i > 0 ? ends.offsets[i - 1] : 0), size});
    offset += size;
    left -= size;
  }
  return pieces;
}

Task<Bytes> DirectoryFiles::Read(std::string name, uint64_t offset, size_t size,
                                 Priority priority) {
  const StoredFile& file = Find(name);
  if (offset >= file.size) co_return Bytes();
  if (file.extents.empty()) co_return file.small.substr(offset, size);

  std::vector<ExtentRange> pieces = Locate({std::move(name), offset, size});
  if (priority == Priority::kRead && pieces.size() == 1 && size <= kMaxSmallReadBytes) {
    std::vector<Result<Bytes>> read = co_await ReadSmallRanges(tenure_.cluster, std::move(pieces),
                                                               hedges_, tenure_.ReportDamage());
    co_return std::move(*read.front());
  }
  Bytes bytes;
  for (ExtentRange& piece : pieces) {
    Bytes part = co_await ReadTableExtent(tenure_.cluster, std::move(piece.extent), piece.offset,
                                          piece.size, priority, tenure_.ReportDamage());
    if (pieces.size() == 1) co_return part;
    bytes += part;
  }
  co_return bytes;
}

Task<std::vector<Bytes>> DirectoryFiles::ReadMany(std::vector<FileRange> ranges) {
  std::vector<ExtentRange> pieces;
  std::vector<size_t> range_of_piece;
  pieces.reserve(ranges.size());
  for (size_t i = 0; i < ranges.size(); ++i) {
    std::ranges::move(Locate(ranges[i]), std::back_inserter(pieces));
    range_of_piece.resize(pieces.size(), i);
  }
  std::vector<Result<Bytes>> read =
      co_await ReadSmallRanges(tenure_.cluster, std::move(pieces), hedges_, tenure_.ReportDamage());
  std::vector<Bytes> blocks(ranges.size());
  for (size_t i = 0; i < read.size(); ++i) {
    if (read[i].ok()) blocks[range_of_piece[i]] += *read[i];
  }
  for (size_t i = 0; i < read.size(); ++i) {
    if (!read[i].ok()) blocks[range_of_piece[i]].clear();
  }
  co_return blocks;
}

std::optional<FileRange> DirectoryFiles::LostRangeAt(const std::string& name,
                                                     uint64_t offset) const {
  if (tenure_.cluster.settings().code.k == 1) return std::nullopt;
  const std::vector<ExtentRange> pieces = Locate({name, offset, 1});
  if (pieces.empty()) return std::nullopt;
  const auto& [extent, in_extent, size] = pieces.front();
  const uint64_t per_copy =
      TableLayout(extent.id, extent.code, extent.layout, extent.payload_bytes).copy_payload();
  const size_t block = in_extent / per_copy;
  const Member* holder = tenure_.cluster.view().Find(extent.holders[block].node);
  if (holder != nullptr && holder->up) return std::nullopt;
  return FileRange{name, offset - in_extent % per_copy,
                   std::min(per_copy, extent.payload_bytes - block * per_copy)};
}

Task<> DirectoryFiles::WriteSmall(std::string name, Bytes bytes, bool append) {
  Edit::WriteFile write{std::move(name), std::move(bytes), append};
  co_await directory_.Commit({.write_file = std::move(write)}).Get();
}

std::unique_ptr<FileStore::TableWriter> DirectoryFiles::NewTable() {
  return std::make_unique<Table>(tenure_, directory_, pace_);
}

Task<> DirectoryFiles::Rename(std::string from, std::string to) {
  Find(from);
  ends_.erase(from);
  co_await directory_.Commit({.move_file = Edit::MoveFile{std::move(from), std::move(to)}}).Get();
}

Task<> DirectoryFiles::Remove(std::string name) {
  ends_.erase(name);
  co_await directory_.Commit({.move_file = Edit::MoveFile{std::move(name)}}).Get();
}

}  // namespace harbor
