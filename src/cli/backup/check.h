#pragma once

#include "cli/backup/trail.h"

namespace harbor {

// Reads every part of these trails, and checks its sum, its rows or entries, and that it follows
// on. Yields a sentence for each damaged object. Throws if the store fails.
Task<std::set<std::string>> FindDamage(ObjectStore& store, std::span<const Trail> trails,
                                       Transfer& progress);

// `harbor backup verify`: the same for all chains of these logs.
Task<std::set<std::string>> VerifyBackup(ObjectStore& store, const BackupContents& contents,
                                         LogRange logs, Transfer& progress);

}  // namespace harbor
