#include "cluster/members/records/meta_keys.h"

namespace harbor {

std::string SettingsKey() { return "harbor/view/settings"; }
std::string LineageKey(const Settings& settings) {
  return fmt::format("harbor/view/lineage/{:016x}/{}", Raw(settings.id), settings.generation);
}
std::string CompleteKey() { return "harbor/view/complete"; }
std::string MemberKey(std::string_view name) { return fmt::format("{}{}", kMemberPrefix, name); }
std::string OwnerKey(LogId log) { return fmt::format("{}{}", kOwnerPrefix, Raw(RecordIdOf(log))); }
std::string ChildKey(LogId log) { return fmt::format("{}{}", kChildPrefix, Raw(log)); }
std::string ClockKey() { return "harbor/clock"; }
std::string PointerKey(LogId log) { return fmt::format("harbor/pointer/{}", Raw(RecordIdOf(log))); }

}  // namespace harbor
