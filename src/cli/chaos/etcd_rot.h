#pragma once

#include <filesystem>

#include "cli/chaos/dice.h"

namespace harbor::load {

// Flips a bit in about half of Harbor's values in the database of a stopped etcd member, and
// nothing of etcd's own. Returns how many.
size_t RotEtcdValues(const std::filesystem::path& member_folder, Dice& dice);

}  // namespace harbor::load
