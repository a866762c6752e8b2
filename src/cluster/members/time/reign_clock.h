#pragma once

// Orders promotions that know nothing of each other. No I/O. See testkit/model/stamps.pml.
//
// 1. A reign's stamp is that of the reign before, plus that one's age. Sites carry the age on their
//    steady clocks, and hand it on. One that has none takes its date, as 0.4.0 does.
// 2. An age that has crossed a boot is a guess, and so is a stamp that comes from one, or from a
//    date. Two stamps show an order only if both were measured from the same guess.
// 3. A primary goes on beside a site that holds another reign's entries only if it knew of that
//    reign, or their stamps show their order. Otherwise it stops too, and the operator chooses.

#include <span>

#include "cluster/members/time/clock.h"

namespace harbor {

// Those that the cluster keeps, as they are at `now`, the latest reign first.
std::vector<ReignAge> AgesOf(const Settings& settings, const SiteTime& now);
const ReignAge* FindAge(std::span<const ReignAge> ages, const Reign& reign);

// Replaces any age of that reign.
void StoreAge(Settings& settings, const ReignAge& age, const SiteTime& now);
void ForgetAgesExcept(Settings& settings, const Reign& one, const Reign& other);

// For a primary whose reign began without a record: the first, or one from before an upgrade.
ReignAge AgeByDate(const Reign& reign, WallMs date_ms);

// Whether `heard`, which may be too low by `slack`, should take the place of `own`.
bool IsBetter(const ReignAge& heard, Duration slack, bool is_from_source, const ReignAge* own);

// The time for the stamp of the reign that follows `latest`.
WallMs StampTimeAfter(const Reign& latest, std::span<const ReignAge> ages, WallMs date_ms);
// The age, at its start, of a reign that was stamped so. Its cluster has also `seen` those reigns.
ReignAge AgeOfNew(const Reign& reign, const Reign& latest, std::span<const ReignAge> ages,
                  std::span<const Reign> seen);

// Whether `other` is outranked by a reign that began without knowing of it.
bool IsRival(const ReignAge& winner, const Reign& other);
// Adds to the stored age of `reign`, if there is one.
void NoteKnown(Settings& settings, const Reign& reign, std::span<const Reign> others);

}  // namespace harbor
