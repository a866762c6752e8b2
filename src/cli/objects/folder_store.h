#pragma once

#include <filesystem>

#include "cli/objects/object_store.h"

namespace harbor {

// Each object is a file that only its owner may read. The first Put makes the folder.
std::unique_ptr<ObjectStore> OpenFolderStore(const std::filesystem::path& folder);

}  // namespace harbor
