#include "cluster/members/records/branch.h"

#include <algorithm>

namespace harbor {
namespace {

constexpr uint32_t kNumbers = (UINT32_MAX - kFirstBranchLog) / kSlots;

}  // namespace

std::string Branch::AddressBeside(std::string_view client_address) const {
  const size_t colon = client_address.rfind(':');
  if (colon == std::string_view::npos) return {};
  const int port = std::stoi(std::string(client_address.substr(colon + 1)));
  return fmt::format("{}:{}", client_address.substr(0, colon), port + port_offset);
}

const Branch* Branches::Named(std::string_view name) const {
  const auto found = std::ranges::find(all, name, &Branch::name);
  return found == all.end() ? nullptr : &*found;
}

const Branch* Branches::Numbered(uint32_t number) const {
  const auto found = std::ranges::find(all, number, &Branch::number);
  return found == all.end() ? nullptr : &*found;
}

const Branch* Branches::Of(LogId log) const {
  return IsBranchLog(log) ? Numbered(BranchNumberOf(log)) : nullptr;
}

std::vector<LogId> Branches::Logs(uint32_t parents) const {
  std::vector<LogId> logs;
  for (const Branch& branch : all) {
    for (uint32_t parent = 0; parent < parents && branch.HasLogs(); ++parent) {
      logs.push_back(branch.LogFor(LogId{parent}));
    }
  }
  return logs;
}

const Branch& Branches::Add(Branch branch, uint32_t parents) {
  if (Named(branch.name) != nullptr) {
    Fail(Fault::kRefused, "there is already a branch named {}; see 'harbor branch list'",
         branch.name);
  }
  // `recover` writes the owners of all logs in one transaction.
  if (const size_t most = std::min<size_t>(kMostBranches, kSlots / parents); all.size() >= most) {
    Fail(Fault::kRefused, "this cluster has its most branches, {}; drop one", most);
  }
  uint32_t records = 0;
  const auto has_them = [&records](const Branch& other) {
    return other.number % kMostBranches == records;
  };
  while (std::ranges::any_of(all, has_them)) {
    ++records;
  }
  for (branch.number = next_number; !has_them(branch);) {
    ++branch.number;
  }
  if (branch.number >= kNumbers) Fail(Fault::kRefused, "this cluster can make no more branches");
  next_number = branch.number + 1;
  return all.emplace_back(std::move(branch));
}

void Branches::Advance(uint32_t number, Branch::Stage stage) {
  const auto branch = std::ranges::find(all, number, &Branch::number);
  HARBOR_CHECK(branch != all.end() && Raw(stage) == Raw(branch->stage) + 1);
  branch->stage = stage;
}

void Branches::End(uint32_t number) {
  const auto branch = std::ranges::find(all, number, &Branch::number);
  HARBOR_CHECK(branch != all.end() && branch->stage != Branch::Stage::kOpen);
  all.erase(branch);
}

}  // namespace harbor
