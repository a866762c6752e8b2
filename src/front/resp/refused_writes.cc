#include "front/resp/refused_writes.h"

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/container_hash/hash.hpp>

#include "front/resp/script_api.h"

namespace harbor::resp {
namespace {

constexpr size_t kMostWrites = 64;

// A script is the same whether it is named by its text or by its digest.
size_t Fingerprint(const Command& command, Args all) {
  size_t hash = std::hash<BytesView>()(command.name);
  Args args = all.subspan(1);
  if (command.name == "eval") {
    const bool by_sha = NamesScriptBySha(all);
    boost::hash_combine(hash, by_sha ? boost::to_lower_copy(Bytes(args[0])) : Sha1Hex(args[0]));
    args = args.subspan(1);
  }
  boost::hash_range(hash, args.begin(), args.end());
  return hash;
}

}  // namespace

void RefusedWrites::Note(const RequestList& list, const RequestList::Request& request,
                         bool refused) {
  if (!request.writes()) return;
  if (request.multi) {
    for (const RequestList::Request& part : request.multi->commands.requests()) {
      Note(request.multi->commands, part, refused);
    }
    return;
  }
  std::vector<BytesView> scratch;
  const size_t hash = Fingerprint(*request.command, list.ArgsOf(request, scratch));
  writes_.erase(hash);
  if (!refused) return;
  if (writes_.size() == kMostWrites) {
    const auto oldest = std::ranges::min_element(writes_, {}, [](auto& one) { return one.second; });
    unknown_at_ = std::max(unknown_at_, std::optional(oldest->second));
    writes_.erase(oldest);
  }
  writes_[hash] = Now();
}

bool RefusedWrites::Concern(Instant wait_arrived) const {
  const auto recent = [&](Instant refused_at) { return refused_at + kMemory > wait_arrived; };
  return (unknown_at_ && recent(*unknown_at_)) ||
         std::ranges::any_of(writes_, recent, [](auto& one) { return one.second; });
}

}  // namespace harbor::resp
