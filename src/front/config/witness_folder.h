#pragma once

// All that a witness needs, and it writes none of it:
//   address                   where the sites reach it
//   ca.crt, ca.key            its authority
//   members/witness.crt, .key
//   peers/CLUSTER.crt         the authorities of the clusters that may lead

#include "front/config/tls_folder.h"

namespace harbor {

// Throws kInvalid unless the folder is a witness's.
Address WitnessAddressIn(const std::filesystem::path& folder);
TlsFiles WitnessTlsFiles(const std::filesystem::path& folder);

// Makes the folder, or brings it up to date with a new certificate. It trusts `primary` and the
// peers that may lead, and keeps its authority.
void WriteWitnessFolder(const std::filesystem::path& folder, const WitnessEntry& witness,
                        const Config& primary);
void TrustWitness(const Config& cluster, const std::string& name,
                  const std::filesystem::path& folder);

}  // namespace harbor
