#pragma once

// The keys of etcd's records, and how their values are packed.

#include "cluster/members/records/settings.h"

namespace harbor {

// Every node watches the keys under this prefix.
inline constexpr std::string_view kViewPrefix = "harbor/view/";
inline constexpr std::string_view kMemberPrefix = "harbor/view/member/";
inline constexpr std::string_view kOwnerPrefix = "harbor/view/owner/";
inline constexpr std::string_view kChildPrefix = "harbor/view/child/";
std::string SettingsKey();
// Written once, with the first settings of a generation. Revisions start again in an etcd that was
// replaced, so only this key tells that a revision is of the same contents.
std::string LineageKey(const Settings& settings);
std::string MemberKey(std::string_view name);
std::string OwnerKey(LogId log);
std::string ChildKey(LogId log);
std::string CompleteKey();
// Outside the watched prefix, since only a log's owner reads it.
std::string PointerKey(LogId log);
// Outside it too. Only a site that begins a steady clock reads it.
std::string ClockKey();

constexpr uint8_t kMetaVersion = 1;

template <class T>
Bytes PackMeta(const T& value) {
  return PackVersioned(kMetaVersion, value);
}

template <class T>
T UnpackMeta(BytesView bytes) {
  return UnpackVersioned<T>(kMetaVersion, "a record in etcd", bytes);
}

}  // namespace harbor
