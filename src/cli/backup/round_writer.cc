#include "cli/backup/round_writer.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "cli/objects/sha256.h"
#include "core/runtime/promise.h"

namespace harbor {
namespace {

// Large enough to cost little more than its bytes, and small enough to be sent in one request.
constexpr size_t kPackBytes = 8 * kMiB;
constexpr size_t kMostUploads = 12;

bool BeginsChainAtLevel3(const BackupManifest& manifest) {
  return std::ranges::any_of(std::views::values(manifest.chains), [&](const auto& chains) {
    const auto begun = chains.find(manifest.round);
    return begun != chains.end() && begun->second.level == FormatLevel::kSafeguards;
  });
}

}  // namespace

NewPart::NewPart(Bytes packed, Applied last_entry)
    : bytes(std::move(packed)), sha256(Sha256(bytes)), last(last_entry) {}

RoundWriter::RoundWriter(ObjectStore& store, BackupSource source, LogRange logs)
    : store_(store), open_{.round = {0, Random(), logs}, .source = std::move(source)} {
  for (size_t i = 0; i < logs.size(); ++i) {
    chains_[logs[i]] = {};
  }
}

std::vector<Reign> RoundWriter::Reigns() const {
  std::vector<Reign> reigns = reigns_of_other_logs_;
  for (const auto& chains : std::views::values(chains_)) {
    std::ranges::transform(std::views::values(chains), std::back_inserter(reigns), &Chain::reign);
  }
  return reigns;
}

Task<> RoundWriter::AwaitRoom() {
  while (uploads_.size() >= kMostUploads) {
    co_await uploaded_.Wait();
  }
  *health_;
}

void RoundWriter::Add(LogId log, Chain chain, const NewPart& part, std::vector<Term> terms) {
  HARBOR_CHECK(chain.began <= round() && chain.latest <= round());
  const auto [link, is_new] = open_.links.try_emplace({log, chain.began});
  if (is_new && chain.began != round()) link->second.previous = chain.latest;
  link->second.parts.push_back({packs_, pack_.size(), part.bytes.size(), part.sha256, part.last});
  std::ranges::move(terms, std::back_inserter(link->second.terms));
  chain.latest = round();
  chain.bytes += part.bytes.size();
  Change(log, chain);
  pack_ += part.bytes;
  if (pack_.size() >= kPackBytes) SendPack();
}

void RoundWriter::Change(LogId log, const Chain& chain) {
  chains_.at(log)[chain.began] = chain;
  has_changed_ = true;
}

Task<> RoundWriter::NoteWidening(ChainId chain, Position at) {
  if (widenings_.contains(chain)) co_return;
  co_await StoreWidening(store_, chain, at);
  widenings_[chain] = at;
}

Task<> RoundWriter::NoteChecked(ChainId chain, Reign reign) {
  if (checked_.contains({chain, reign.stamp})) co_return;
  co_await StoreCheck(store_, chain, reign.stamp);
  checked_.emplace(chain, reign.stamp);
}

Task<> RoundWriter::NoteWhole(ChainId chain, Position from) {
  const uint64_t cluster = ClusterSum(source().name);
  if (whole_[chain].contains(cluster)) co_return;
  co_await StoreWholeCopy(store_, chain, cluster, from);
  whole_[chain][cluster] = from;
}

Task<> RoundWriter::NoteRight(std::string cluster, bool may_lead) {
  const uint64_t sum = ClusterSum(cluster);
  const Right known = rights_.contains(sum) ? rights_.at(sum) : Right();
  if (known.version > 0 && known.may_lead == may_lead) co_return;
  const Right right{known.version + 1, may_lead};
  co_await StoreRight(store_, sum, right);
  rights_[sum] = right;
}

void RoundWriter::SendPack() {
  scope_.Spawn(Upload(round().stamp, PackName(round(), packs_++), std::exchange(pack_, {})));
}

Task<> RoundWriter::Upload(uint64_t stamp, std::string name, Bytes pack) {
  const auto place = uploads_.insert(stamp);
  const Result<> put = co_await Try(store_.Put(std::move(name), std::move(pack)));
  if (health_.ok()) health_ = put;
  uploads_.erase(place);
  uploaded_.Notify();
}

Task<Chains> RoundWriter::Save() { return Start(scope_, EndRound({})).Get(); }

Task<> RoundWriter::SaveAndLook() {
  BackupContents news = co_await ReadContents(store_);
  if (news.source && !news.source->IsSameHistory(open_.source)) {
    Fail(Fault::kRefused, "{} holds a backup of other data, from the cluster {}; give another URL",
         store_.url(), news.source->name);
  }
  co_await Start(scope_, EndRound(std::move(news))).Get();
}

Task<> RoundWriter::EndBrokenChains() {
  std::set<std::string> told;
  const LossFinder::Losses losses = co_await losses_.Find(co_await Save());
  if (losses.empty()) co_return;
  for (const auto& [id, damage] : losses) {
    const auto& [log, began] = id;
    if (!chains_.at(log).contains(began)) continue;
    if (told.insert(damage).second) spdlog::warn("{}, so the chains that need it end", damage);
    chains_.at(log).at(began).stage = Chain::Stage::kEnded;
    has_changed_ = true;
  }
  co_await Save();
  for (const ChainId& chain : std::views::keys(losses)) {
    co_await StoreBreak(store_, chain);
    broken_.insert(chain);
  }
}

// It must not be cancelled with its caller, or the next round would link to one that was never
// stored. News is taken in between two rounds, so that the second's stamp is above all that it
// links to.
Task<Chains> RoundWriter::EndRound(std::optional<BackupContents> news) {
  const Mutex::Guard turn = co_await saving_.Lock();
  *health_;
  if (!pack_.empty()) SendPack();
  BackupManifest ended{round(), open_.source, chains_, std::exchange(open_.links, {}),
                       open_.covers};
  Chains saved = chains_;
  packs_ = 0;
  if (news) Learn(*news);
  open_.round.stamp = std::max<int64_t>(WallNow(), static_cast<int64_t>(round().stamp) + 1);
  if (std::exchange(has_changed_, false)) {
    const Result<> stored = co_await Try(Store(std::move(ended)));
    if (health_.ok()) health_ = stored;
  }
  *health_;
  co_return saved;
}

void RoundWriter::Learn(const BackupContents& news) {
  Demote(chains_, news.renounced);
  MergeChains(chains_, news.chains, round().logs);
  DropPruned(chains_, news.horizons);
  reigns_of_other_logs_.clear();
  for (const auto& [log, chains] : news.chains) {
    if (chains_.contains(log)) continue;
    std::ranges::transform(std::views::values(chains), std::back_inserter(reigns_of_other_logs_),
                           &Chain::reign);
  }
  widenings_.insert(news.widenings.begin(), news.widenings.end());
  checked_.insert(news.checked.begin(), news.checked.end());
  whole_.insert(news.whole.begin(), news.whole.end());
  for (const auto& [cluster, right] : news.rights) {
    rights_[cluster].TakeIfLater(right);
  }
  broken_.insert(news.broken.begin(), news.broken.end());
  open_.covers.clear();
  for (const RoundId& other : news.rounds) {
    open_.round.stamp = std::max(round().stamp, other.stamp);
    if (round().logs.Covers(other.logs)) open_.covers[other.run] = other.stamp;
  }
}

Task<> RoundWriter::Store(BackupManifest manifest) {
  const RoundId id = manifest.round;
  if (BeginsChainAtLevel3(manifest)) co_await StoreFloorRound(store_, id);
  RoundSum sum = SumOf(manifest, 0);
  Bytes object =
      co_await Blocking([manifest = std::move(manifest)] { return WrapRecord(Pack(manifest)); });
  sum.bytes += object.size();
  while (uploads_.contains(id.stamp)) {
    co_await uploaded_.Wait();
  }
  *health_;
  co_await store_.Put(ManifestName(id), std::move(object));
  co_await store_.Put(SealName(id), "");
  co_await store_.Put(IndexSealName(id, sum), "");
}

}  // namespace harbor
