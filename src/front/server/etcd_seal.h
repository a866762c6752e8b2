#pragma once

// An etcd that is put back from a backup has forgotten commits, and would pass for the real one.
// The seal tells its folder from a copy: it is a file that holds its own time of birth, which no
// copy keeps. It is made anew every second, so a copy that is written over the folder breaks it
// too.

#include "front/config/config.h"

namespace harbor {

// Whether the member's data was copied, or made by `etcdctl snapshot restore`. A folder with no
// seal is otherwise believed: earlier releases made none, and an operator removes it for a move.
bool IsEtcdDataACopy(const EtcdMember& member);

// Seals the folder, and forks a process that renews the seal until this one ends. That process
// also keeps room set aside for etcd.
void KeepEtcdDataSealed(const EtcdMember& member);

}  // namespace harbor
