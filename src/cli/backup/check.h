#pragma once

#include "cli/backup/restore_point.h"

namespace harbor {

// Reads every part of these trails, and checks its sum, its rows or entries, and that it follows
// on. Yields a sentence for each damaged object. Throws if the store fails.
Task<std::set<std::string>> FindDamage(ObjectStore& store, std::span<const Trail> trails,
                                       Transfer& progress);

// Adds the trails of the default point that are earlier accounts than those in the contents.
void AddEarlierAccounts(std::vector<Trail>& trails, const BackupContents& contents,
                        FoundPoint latest);

// `harbor backup verify`: FindDamage for all chains and manifests of these logs.
Task<std::set<std::string>> VerifyBackup(ObjectStore& store, const BackupContents& contents,
                                         LogRange logs, Transfer& progress);

}  // namespace harbor
