#pragma once

// A cluster's keys for encryption at rest. By default they are in one folder beside its file:
//   ring          its data keys, encrypted with the master key; every machine has a copy
//   master.key    unless a command gives it
//   archive.key   likewise; only for backups, exports and an import's notes

#include "core/cipher/keyring.h"
#include "front/config/config.h"

namespace harbor {

// What an operator chose. For a source that is empty, a new key goes to the keys' folder.
struct KeyChoices {
  SecretSource master;
  SecretSource archive;
};

// Makes the files, and a ring with one key. It keeps any that exist, which may be in use.
KeysConfig CreateKeys(const Config& config, const KeyChoices& choices);
// Gives a cluster that has no keys yet the archive key of `peer`, so that either can go on with a
// backup that the other began.
SecretSource ShareArchiveKey(const Config& config, const Config& peer);
// Tells an operator what must survive the loss of the site.
std::string WhatToKeep(const Config& config);

// Copies the ring and the master key's file into `folder`, if they are below the cluster's file.
void ExportKeys(const Config& config, const std::filesystem::path& folder);

// These block, for a command's limited time. They throw kRefused, and never show a secret.
CipherKey ReadSecret(const SecretSource& source, const std::filesystem::path& folder);
CipherKey ReadMasterKey(const Config& config);
CipherKey ReadArchiveKey(const Config& config);
DataKeys ReadRing(const Config& config, const CipherKey& master);

// Changes the ring under a lock, and yields it.
DataKeys EditRing(const Config& config, const std::function<void(DataKeys&)>& edit);
// Makes a ring that `old` opens take the master key that the file names instead.
void RewrapRing(const Config& config, const CipherKey& old);
// Writes a new file that only its owner can read. Throws kRefused if it has another key.
void SaveKey(const std::filesystem::path& path, const CipherKey& key);

// Loaded, and empty if the file has no [keys]. A reload reads the cluster's file again, and asks
// for the master key only if the ring no longer takes the last one.
std::shared_ptr<Keyring> OpenKeyring(const Config& config);

}  // namespace harbor
