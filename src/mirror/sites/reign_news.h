#pragma once

// Clusters tell each other of promotions, whatever state their logs are in.

#include "cluster/members/site/cluster.h"
#include "mirror/wire/messages.h"

namespace harbor {

ReignNews NewsOf(const Settings& settings);

// Adds the names of other clusters, unless this one is deposed: it may be going back, which needs
// its settings to stay as they are.
void AddPrimaries(Settings& settings, const std::vector<std::string>& names);

// Has the cluster follow a reign of its history, unless it knows of that one or a later one. A
// primary is deposed by it.
Task<> NoteReign(Cluster& cluster, Reign later, std::string leader);

// Records what is new, and yields this cluster's news.
Task<ReignNews> HearNews(Cluster& cluster, ReignNews news);

// On the owner of log 0, swaps news with each peer every few seconds.
Task<> KeepSwappingNews(Cluster& cluster);

}  // namespace harbor
