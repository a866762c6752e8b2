#pragma once

// Sites whose nodes run two releases. The earlier one knows no lists.

#include "testkit/simulator/deployment.h"

namespace harbor::simulate {

constexpr FormatLevel kLevelBelow = FormatLevel::kStringsAndHashes;
constexpr BytesView kList = "a-list";

// It is a violation if the node stores what its program, or its site's level, does not allow.
void CheckLevels(Verdict& verdict, const Node& node, const Run& run);
void CheckLevels(Verdict& verdict, const Node& node, const Rows& rows);

// For all of the site's nodes that start from now on.
void Install(Site& site, FormatLevel ceiling);

// One run of `harbor upgrade finalize`.
Task<> Finalize(Site& site, bool force = false);

// Adds an element to kList, which the level below refuses. Yields the log's position.
Task<Position> PushToList(Site& site, LogId log);

}  // namespace harbor::simulate
