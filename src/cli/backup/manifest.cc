#include "cli/backup/manifest.h"

#include <regex>

#include "cli/objects/sha256.h"

namespace harbor {
namespace {

// Decompress takes no more than a message.
constexpr size_t kFrameBytes = 16 * kMiB;

std::string TextOf(const RoundId& round) {
  return fmt::format("{:014}-{:016x}-{}-{}", round.stamp, round.run, round.logs.first,
                     round.logs.last);
}

}  // namespace

LogRange RangeAmong(std::optional<LogRange> asked, uint32_t logs) {
  if (asked && asked->last >= logs) {
    Fail(Fault::kInvalid, "there is no log {}: the logs are 0 to {}", asked->last, logs - 1);
  }
  return asked.value_or(LogRange{0, logs - 1});
}

std::string ManifestName(const RoundId& round) {
  return fmt::format("{}/{}.manifest", kManifestFolder, TextOf(round));
}

std::string SealName(const RoundId& round) {
  return fmt::format("{}/{}.seal", kManifestFolder, TextOf(round));
}

std::string PackName(const RoundId& round, uint32_t number) {
  return fmt::format("{}/{}.{}", kPackFolder, TextOf(round), number);
}

std::optional<RoundId> RoundOf(const std::string& name) {
  static const std::regex kForm(R"(\w+/(\d{14})-([0-9a-f]{16})-(\d{1,5})-(\d{1,5})\.[\w.]+)");
  std::smatch part;
  if (!std::regex_match(name, part, kForm)) return std::nullopt;
  const auto log = [&part](size_t i) { return static_cast<uint32_t>(std::stoul(part[i])); };
  return RoundId{std::stoull(part[1]), std::stoull(part[2], nullptr, 16), {log(3), log(4)}};
}

std::optional<DateSpan> Chain::Span() const {
  const DateSpan span{base.ready_date_ms + kMarginMs, end_date_ms - kMarginMs};
  return IsWhole() && span.from_ms <= span.through_ms ? std::optional(span) : std::nullopt;
}

Bytes WrapRecord(BytesView packed) {
  std::vector<Bytes> frames;
  for (size_t at = 0; at < packed.size(); at += kFrameBytes) {
    frames.push_back(Compress(packed.substr(at, kFrameBytes)));
  }
  const Bytes body = PackVersioned(kBackupFormatVersion, frames);
  return body + Sha256(body);
}

Bytes UnwrapRecord(const std::string& name, BytesView object) {
  const BytesView body = object.substr(0, object.size() - std::min(object.size(), kSha256Bytes));
  if (Sha256(body) != object.substr(body.size())) FailAsDamaged(name, "fails its checksum");
  Bytes packed;
  for (const Bytes& frame : UnpackVersioned<std::vector<Bytes>>(kBackupFormatVersion, name, body)) {
    packed += Decompress(frame);
  }
  return packed;
}

void FailAsDamaged(const std::string& name, std::string_view how) {
  Fail(Fault::kCorrupt, "the backup is damaged: {} {}", name, how);
}

}  // namespace harbor
