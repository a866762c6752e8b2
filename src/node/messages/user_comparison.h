#pragma once

#include "core/base/pack.h"

namespace harbor {

// How the users of another site that may lead compare with this one's, by name.
struct UserComparison {
  std::string site;
  std::string problem;                   // Why it stores no change now, or empty.
  std::vector<std::string> unconfirmed;  // It is not known to hold their latest records.
  // The rest are of the two files, and only if one of the sites is the primary.
  std::string standby;
  std::vector<std::string> lacking;    // At that standby.
  std::vector<std::string> differing;  // A password that was set twice has two hashes.
  HARBOR_FIELDS(site, problem, unconfirmed, standby, lacking, differing);
};

}  // namespace harbor
