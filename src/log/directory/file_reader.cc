#include "log/directory/file_reader.h"

#include <algorithm>

#include "log/directory/table_cipher.h"
#include "storage/stream/first_release.h"
#include "storage/stream/table_extent.h"

namespace harbor {
namespace {

// A copy that a later release has rebuilt has a name of its own.
bool NeedsCheck(const ExtentRange& piece) {
  return MayBeOfFirstRelease(piece.extent.id) &&
         std::ranges::any_of(piece.extent.holders, MayBeOfFirstRelease, &Holder::copy);
}

Task<Bytes> ReadPiece(Cluster& cluster, ExtentRange piece, Priority priority,
                      const DamageReport& report) {
  if (NeedsCheck(piece)) {
    return ReadCheckedTableExtent(cluster, std::move(piece.extent), piece.offset, piece.size,
                                  priority, report);
  }
  return ReadTableExtent(cluster, std::move(piece.extent), piece.offset, piece.size, priority,
                         report);
}

// As ReadSmallRanges, with a message for each piece.
Task<std::vector<Result<Bytes>>> ReadEachPiece(Cluster& cluster, std::vector<ExtentRange> pieces,
                                               DamageReport report) {
  Gather<Bytes> reads;
  for (size_t i = 0; i < pieces.size(); ++i) {
    reads.Add(i, ReadPiece(cluster, std::move(pieces[i]), Priority::kRead, report));
  }
  std::vector<Result<Bytes>> results(pieces.size(), Bytes());
  while (auto answer = co_await reads.Next()) {
    results[answer->tag] = std::move(answer->result);
  }
  co_return results;
}

Task<std::vector<Result<Bytes>>> ReadSmallPieces(Cluster& cluster, std::vector<ExtentRange> pieces,
                                                 HedgePolicy& hedges, const DamageReport& report) {
  if (std::ranges::any_of(pieces, NeedsCheck))
    return ReadEachPiece(cluster, std::move(pieces), report);
  return ReadSmallRanges(cluster, std::move(pieces), hedges, report);
}

Task<Bytes> ReadPieces(Cluster& cluster, std::vector<ExtentRange> pieces, Priority priority,
                       const DamageReport& report) {
  Bytes bytes;
  for (ExtentRange& piece : pieces) {
    Bytes part = co_await ReadPiece(cluster, std::move(piece), priority, report);
    if (pieces.size() == 1) co_return part;
    bytes += part;
  }
  co_return bytes;
}

std::optional<OffsetCipher> CipherOf(const Cluster& cluster, const StoredFile& file) {
  if (!file.key) return std::nullopt;
  return cluster.stripe_keys().ring().CipherOf(*file.key);
}

}  // namespace

const StoredFile& FileReader::Find(const std::string& name) const {
  const StoredFiles& files = state().files;
  const auto found = files.find(name);
  if (found == files.end()) Fail(Fault::kNotFound, "there is no file {}", name);
  return found->second;
}

std::vector<std::string> FileReader::List() const {
  std::vector<std::string> names;
  for (const auto& [name, file] : state().files) {
    names.push_back(name);
  }
  return names;
}

std::optional<uint64_t> FileReader::SizeOf(const std::string& name) const {
  if (!state().files.contains(name)) return std::nullopt;
  return Find(name).size;
}

KeyId FileReader::KeyOf(const std::string& name) const {
  const StoredFile& file = Find(name);
  return file.key ? file.key->id : KeyId{};
}

std::vector<ExtentRange> FileReader::Locate(const FileRange& range) const {
  const auto found = state().files.find(range.name);
  if (found == state().files.end() || found->second.extents.empty()) return {};
  const std::vector<CopyId>& ids = found->second.extents;
  Ends& ends = ends_[range.name];
  if (ends.offsets.empty() || ends.first_extent != ids.front()) {
    ends = {ids.front()};
    for (uint64_t end = 0; const CopyId& id : ids) {
      ends.offsets.push_back(end += ExtentOf(id).payload_bytes);
    }
  }
  std::vector<ExtentRange> pieces;
  uint64_t offset = range.offset;
  size_t left = range.size;
  size_t i = std::ranges::upper_bound(ends.offsets, offset) - ends.offsets.begin();
  for (; i < ids.size() && left > 0; ++i) {
    const size_t size = std::min(left, ends.offsets[i] - offset);
    pieces.push_back({ExtentOf(ids[i]), offset - (i > 0 ? ends.offsets[i - 1] : 0), size});
    offset += size;
    left -= size;
  }
  return pieces;
}

Task<Bytes> FileReader::Read(std::string name, uint64_t offset, size_t size, Priority priority) {
  const StoredFile& file = Find(name);
  if (offset >= file.size) co_return Bytes();

  const std::optional<OffsetCipher> cipher = CipherOf(cluster_, file);
  std::vector<ExtentRange> pieces = Locate({std::move(name), offset, size});
  Bytes bytes;
  if (file.extents.empty()) {
    bytes = file.small.substr(offset, size);
  } else if (priority == Priority::kRead && pieces.size() == 1 && size <= kMaxSmallReadBytes) {
    std::vector<Result<Bytes>> read =
        co_await ReadSmallPieces(cluster_, std::move(pieces), hedges_, report_);
    bytes = std::move(*read.front());
  } else {
    bytes = co_await ReadPieces(cluster_, std::move(pieces), priority, report_);
  }
  if (cipher) bytes = co_await ApplyCipher(*cipher, offset, std::move(bytes));
  co_return bytes;
}

Task<std::vector<Bytes>> FileReader::ReadMany(std::vector<FileRange> ranges) {
  std::vector<ExtentRange> pieces;
  std::vector<size_t> range_of_piece;
  std::vector<std::optional<OffsetCipher>> ciphers(ranges.size());
  pieces.reserve(ranges.size());
  for (size_t i = 0; i < ranges.size(); ++i) {
    std::ranges::move(Locate(ranges[i]), std::back_inserter(pieces));
    if (pieces.size() > range_of_piece.size())
      ciphers[i] = CipherOf(cluster_, Find(ranges[i].name));
    range_of_piece.resize(pieces.size(), i);
  }
  std::vector<Result<Bytes>> read =
      co_await ReadSmallPieces(cluster_, std::move(pieces), hedges_, report_);
  std::vector<Bytes> blocks(ranges.size());
  for (size_t i = 0; i < read.size(); ++i) {
    if (read[i].ok()) blocks[range_of_piece[i]] += *read[i];
  }
  for (size_t i = 0; i < read.size(); ++i) {
    if (!read[i].ok()) blocks[range_of_piece[i]].clear();
  }
  for (size_t i = 0; i < ranges.size(); ++i) {
    if (const auto& cipher = ciphers[i]) cipher->Apply(ranges[i].offset, blocks[i]);
  }
  co_return blocks;
}

std::optional<FileRange> FileReader::LostRangeAt(const std::string& name, uint64_t offset) const {
  if (cluster_.settings().code.k == 1) return std::nullopt;
  const std::vector<ExtentRange> pieces = Locate({name, offset, 1});
  if (pieces.empty()) return std::nullopt;
  const auto& [extent, in_extent, size] = pieces.front();
  const uint64_t per_copy =
      TableLayout(extent.id, extent.code, extent.layout, extent.payload_bytes).copy_payload();
  const size_t block = in_extent / per_copy;
  const Member* holder = cluster_.view().Find(extent.holders[block].node);
  if (holder != nullptr && holder->up) return std::nullopt;
  return FileRange{name, offset - in_extent % per_copy,
                   std::min(per_copy, extent.payload_bytes - block * per_copy)};
}

}  // namespace harbor
