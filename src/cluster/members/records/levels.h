#pragma once

// A cluster's level, and what its members allow. See core/base/level.h.

#include "cluster/members/records/view.h"

namespace harbor {

// Every node writes it in the transaction with which it joins. So a transaction that expects it
// knows all members' ceilings, even of those that have new names. Its value is empty.
inline constexpr std::string_view kJoinKey = "harbor/join";

// The highest level that all members know, leaving out the evicted.
FormatLevel CeilingOf(const View& view);

// Throws kRefused if a program with this ceiling must leave the cluster alone.
void RequireCeiling(FormatLevel ceiling, const Settings& settings);

// The lowest level at which a program works. A release rolls only from the one before it, so that
// is the level below its ceiling. It still reads all that was stored at lower ones.
constexpr FormatLevel FloorOf(FormatLevel ceiling) { return FormatLevel(Raw(ceiling) - 1); }

// Throws kRefused if the cluster is below the floor of a program with this ceiling.
void RequireFloor(FormatLevel ceiling, const Settings& settings);
// Does nothing to a cluster that is at that floor or above it.
void RaiseToFloor(FormatLevel ceiling, Settings& settings);

// Why a cluster at level `has` cannot take data of level `needed`, and the remedy.
std::string DescribeLowerLevel(std::string_view cluster, FormatLevel has, FormatLevel needed);
// Throws kRefused with that text, unless the cluster is at that level or a higher one.
void RequireLevel(const Settings& settings, FormatLevel needed);

struct Levels {
  std::string name;  // Of the cluster.
  ClusterId id{};
  FormatLevel level = FormatLevel::kUnknown;
  FormatLevel ceiling = FormatLevel::kUnknown;
  HARBOR_FIELDS(name, id, level, ceiling);
};

Levels LevelsOf(const View& view);

// Any node answers.
struct GetLevels {
  static constexpr std::string_view kMethod = "mirror.levels";
  using Reply = Levels;
  HARBOR_FIELDS();
};

}  // namespace harbor
