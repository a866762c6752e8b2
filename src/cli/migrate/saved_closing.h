#pragma once

#include "cli/migrate/server_info.h"

namespace harbor::migrate {

// How a closed server was made to stay so after a restart.
struct SavedClosing {
  enum class Place : uint8_t { kNowhere, kSettings, kUsers };

  Place place = Place::kNowhere;
  std::vector<std::string> undoing;  // The commands that give its users their rights back.
};

// Finds that out by having the server save its present settings. Throws if it cannot be reached.
bool CanSaveClosing(const load::Credentials& credentials, const std::string& server);

// Changes only the server's files. Throws if it cannot be reached.
SavedClosing SaveClosing(load::Client& client, const std::string& server);

}  // namespace harbor::migrate
