#pragma once

// Sites whose nodes run two releases. The list kList stands for a format that only the later one
// knows: it is written only to a log at the newest level, and watched wherever it goes.

#include "testkit/simulator/deployment.h"

namespace harbor::simulate {

constexpr FormatLevel kLevelBelow = FormatLevel::kSafeguards;
constexpr FormatLevel kBelowFloor = FormatLevel::kCollections;
constexpr BytesView kList = "a-list";

// It is a violation if the node stores what its program, or its site's level, does not allow.
void CheckLevels(Verdict& verdict, const Node& node, const Run& run);
void CheckLevels(Verdict& verdict, const Node& node, const Rows& rows);

// For all of the site's nodes that start from now on.
void Install(Site& site, FormatLevel ceiling);

// Stops all of the site's nodes, and starts them with the newest release.
void StopAndUpgrade(Site& site);

// One run of `harbor upgrade finalize`.
Task<> Finalize(Site& site, bool force = false);

// Adds an element to kList, unless the log is at the level below. Yields the log's position.
Task<Position> PushToList(Site& site, LogId log);

}  // namespace harbor::simulate
