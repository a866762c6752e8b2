#include "core/base/log_map.h"

#include <algorithm>
#include <span>
#include <utility>

namespace harbor {
namespace {

// The slots with which one of the first logs began.
SlotRun FirstShare(LogId log, uint32_t first_logs) {
  const auto start = [=](uint32_t id) { return (id * kSlots + first_logs - 1) / first_logs; };
  return {start(Raw(log)), start(Raw(log) + 1)};
}

bool AreInOrder(std::span<const SlotRun> runs) {
  uint32_t next = 0;
  for (const SlotRun& run : runs) {
    if (run.first < next || run.first >= run.end || run.end > kSlots) return false;
    next = run.end;
  }
  return true;
}

}  // namespace

// A child's id is above its parent's, so of all that have taken a slot the highest took it last.
void Splits::Table::NoteTaken(LogId id, const ChildLog& child) {
  if (!child.has_taken) return;
  for (const SlotRun& run : child.slots) {
    for (uint32_t slot = run.first; slot < run.end; ++slot) {
      takers[slot] = std::max<uint16_t>(takers[slot], Raw(id));
    }
  }
}

void Splits::Set(LogId id, ChildLog child) {
  if (id <= child.parent || Raw(id) >= kSlots || !AreInOrder(child.slots)) {
    Fail(Fault::kCorrupt, "log {} has an impossible parent or slots", Raw(id));
  }
  if (table_.use_count() != 1) table_ = std::make_shared<Table>(table_ ? *table_ : Table{});
  Table& table = *table_;
  table.end_id = std::max(table.end_id, Raw(id) + 1);
  const ChildLog before = std::exchange(table.children[id], std::move(child));
  if (!before.has_taken) return table.NoteTaken(id, table.children[id]);
  // It may have given slots back, as when its site goes back to before it took them.
  std::ranges::fill(table.takers, 0);
  for (const auto& [other_id, other] : table.children) {
    table.NoteTaken(other_id, other);
  }
}

const Splits::Children& Splits::children() const {
  static const Children kNone;
  return table_ != nullptr ? table_->children : kNone;
}

void Splits::msgpack_unpack(const msgpack::object& packed) {
  table_ = nullptr;
  for (auto& [id, child] : packed.as<Children>()) {
    Set(id, std::move(child));
  }
}

std::optional<uint16_t> LogMap::FirstSlotOf(LogId log) const {
  const auto first_kept = [&](const SlotRun& run) -> std::optional<uint16_t> {
    for (uint32_t slot = run.first; slot < run.end; ++slot) {
      if (LogOf(slot) == log) return slot;
    }
    return std::nullopt;
  };
  if (Raw(log) < first_logs) return first_kept(FirstShare(log, first_logs));
  const auto child = splits.children().find(log);
  if (child == splits.children().end()) return std::nullopt;
  for (const SlotRun& run : child->second.slots) {
    if (const auto slot = first_kept(run)) return slot;
  }
  return std::nullopt;
}

std::vector<LogMap::Run> LogMap::Runs() const {
  std::vector<Run> runs;
  for (uint32_t slot = 0; slot < kSlots; ++slot) {
    const LogId log = LogOf(slot);
    if (runs.empty() || runs.back().log != log) runs.push_back({{slot, slot}, log});
    ++runs.back().slots.end;
  }
  return runs;
}

Added<LogMap> LogMap::IfSplit() const {
  if (splits.children().empty()) return {};
  return *this;
}

}  // namespace harbor
