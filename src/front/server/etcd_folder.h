#pragma once

#include <optional>

#include "front/config/config.h"

namespace harbor {

// Whether the member's folder holds etcd's data. A log that etcd made, and was killed before it
// saved anything in, is none: a founder would run on it for ever as a member of nothing.
bool HasEtcdData(const EtcdMember& member);

// The id under which the folder's data was written, if that can be read.
std::optional<uint64_t> StoredEtcdId(const EtcdMember& member);

// Makes the folder `member`, in which etcd keeps its data, unless it exists.
void MakeEtcdDataFolder(const EtcdMember& member);

// etcd exits at its first write that finds no room. It sets room aside for its log, and this does
// so for its database, as far as the disk allows. Call it often: the file grows, and can be
// replaced.
void SetRoomAsideForEtcd(const EtcdMember& member);

// Leaves the folder without data. What it had replaces `member.old` in it.
void SetEtcdDataAside(const EtcdMember& member);
// The same, and forgets the backing and the first run, which prove nothing in a copy.
void SetCopiedEtcdDataAside(const EtcdMember& member);

// The founder that the member has backed since it last ran etcd, or an empty name.
std::string StoredBacking(const EtcdMember& member);
void StoreBacking(const EtcdMember& member, const std::string& founder);
// Must precede each run of etcd: the backing is proof that the member has had no vote since.
void ForgetBacking(const EtcdMember& member);

// Notes the token of a founding, before the member first runs etcd in it.
void NoteFirstRun(const EtcdMember& member, const std::string& token);
// That token, if the folder proves that etcd has saved nothing since, and so has given no vote.
// What the run left is then cleared away, and otherwise the note is.
std::optional<std::string> UndoFirstRun(const EtcdMember& member);

}  // namespace harbor
