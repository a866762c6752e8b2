#include "log/takeover/directory_remains.h"

#include "core/cipher/keyring.h"
#include "core/runtime/for_each.h"
#include "storage/stream/recovery.h"

namespace harbor {
namespace {

std::vector<Block> BlocksAt(const std::vector<Bytes>& copies, const StripeId& stripe) {
  std::vector<Block> blocks;
  for (const BytesView copy : copies) {
    if (stripe.offset >= copy.size()) continue;
    if (auto block = ParseAnyBlock(copy.substr(stripe.offset), stripe)) blocks.push_back(*block);
  }
  return blocks;
}

bool IsFollowed(const std::vector<Bytes>& copies, Code code, const StripeId& stripe) {
  for (const Bytes& copy : copies) {
    // Nothing says which block a copy holds but its blocks' checksums.
    for (size_t index = 0; index < code.width() + MostExtras(code); ++index) {
      if (HasBlockAfter(copy, stripe.extent, index, stripe.offset)) return true;
    }
  }
  return false;
}

DirectoryRemains Replay(const StripeKeys& keys, const std::vector<Bytes>& copies, Code code,
                        const CopyId& extent, OfRetiredKey retired) {
  DirectoryRemains remains{extent};
  try {
    while (true) {
      const StripeId stripe{extent, remains.replay.offset()};
      const std::vector<Block> blocks = BlocksAt(copies, stripe);
      if (blocks.size() < code.k) {
        remains.broken_off = IsFollowed(copies, code, stripe);
        return remains;
      }
      const uint64_t next = stripe.offset + blocks[0].stored.size();
      Bytes payload = DecodeStripe(code, stripe, blocks);
      if (retired == OfRetiredKey::kPassOver && stripe.offset == 0 &&
          keys.ring().HasRetired(SealerOf(payload).value_or(KeyId{})))
        return remains;
      remains.replay.Add(keys, {stripe.offset, next, std::move(payload)});
    }
  } catch (const Error& error) {
    if (error.fault() == Fault::kRefused) throw;
    remains.broken_off = true;
    return remains;
  }
}

Task<DirectoryRemains> Read(Network& network, const StripeKeys& keys,
                            const std::vector<Callee>& holders, Code code, CopyId extent,
                            OfRetiredKey retired, std::vector<std::pair<NodeId, Error>>& unread) {
  const auto read = [&](size_t i) { return SalvageWholeCopy(network, holders[i], extent); };
  auto answers = co_await ForEach<Salvaged>(holders.size(), kMaxWidth, read);
  std::vector<Bytes> copies;
  for (size_t i = 0; i < answers.size(); ++i) {
    const NodeId node = holders[i].party.node;
    if (!answers[i].ok()) {
      unread.emplace_back(node, answers[i].error());
      continue;
    }
    if (answers[i]->unreadable_until > 0)
      unread.emplace_back(node, Error(Fault::kIo, "a bad sector"));
    copies.push_back(std::move(answers[i]->bytes));
  }
  co_return co_await Blocking([keys, copies = std::move(copies), code, extent, retired] {
    return Replay(keys, copies, code, extent, retired);
  });
}

}  // namespace

Task<LatestDirectory> FindLatestDirectory(Network& network, const StripeKeys& keys,
                                          const DirectoryHolders& directories, Code code,
                                          std::function<bool(const DirectoryRemains&)> is_wanted,
                                          OfRetiredKey retired) {
  LatestDirectory latest;
  for (const auto& [extent, holders] : directories) {
    DirectoryRemains remains =
        co_await Read(network, keys, holders, code, extent, retired, latest.unread);
    if (!is_wanted(remains)) continue;
    latest.remains = std::move(remains);
    break;
  }
  co_return latest;
}

}  // namespace harbor
