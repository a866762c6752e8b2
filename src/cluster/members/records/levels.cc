#include "cluster/members/records/levels.h"

#include <algorithm>

namespace harbor {

FormatLevel CeilingOf(const View& view) {
  std::optional<FormatLevel> lowest;
  for (const auto& [id, member] : view.members) {
    if (member.duty == Duty::kEvicted) continue;
    lowest = std::min(lowest.value_or(member.ceiling), member.ceiling);
  }
  return lowest.value_or(FormatLevel::kUnknown);
}

void RequireCeiling(FormatLevel ceiling, const Settings& settings) {
  if (settings.level <= ceiling) return;
  Fail(Fault::kRefused,
       "{} is at level {}, and this program knows only levels up to {}; install a later release",
       settings.name, Raw(settings.level), Raw(ceiling));
}

void RequireFloor(FormatLevel ceiling, const Settings& settings) {
  if (settings.level >= FloorOf(ceiling)) return;
  Fail(Fault::kRefused,
       "{} is at level {} of an earlier release, and this program needs level {}; use that "
       "release's command, or stop all its nodes and start them with this one",
       settings.name, Raw(settings.level), Raw(FloorOf(ceiling)));
}

void RaiseToFloor(FormatLevel ceiling, Settings& settings) {
  if (settings.level >= FloorOf(ceiling)) return;
  ChangeSettings(settings, [ceiling](Settings& next) { next.level = FloorOf(ceiling); });
}

std::string DescribeLowerLevel(std::string_view cluster, FormatLevel has, FormatLevel needed) {
  return fmt::format(
      "{} is at level {}, and takes no data of level {}; upgrade its nodes, and run `harbor "
      "upgrade finalize` there",
      cluster, Raw(has), Raw(needed));
}

void RequireLevel(const Settings& settings, FormatLevel needed) {
  if (settings.level >= needed) return;
  throw Error(Fault::kRefused, DescribeLowerLevel(settings.name, settings.level, needed));
}

Levels LevelsOf(const View& view) {
  return {view.settings.name, view.settings.id, view.settings.level, CeilingOf(view)};
}

}  // namespace harbor
