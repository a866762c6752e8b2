#pragma once

// When a primary answers a user that confirms only while a peer is available. No I/O.
// testkit/model/alone.pml checks the rules.
//
// The invariant: a reply that was given alone survives every promotion that a confirmed one
// survives, but for one with --unfenced.
//
// 1. Begin.  Only with no pact that could be granted. None is made until the time has been dropped.
// 2. Answer. A log answers alone once the command has finished, if it has then bound that time, its
//            node is in no doubt of a pact, and every peer that may lead is aware of a witness.
//            So each of them needs a grant or --unfenced.
// 3. End.    A log that has bound the end waits for receipts again.
// 4. Drop.   Only once every awaited peer that may lead holds what each log held with the end
//            bound. Until then the primary keeps its witness and its role.
// 5. Recover. Any one log may be alone in having bound the time. So unless `recover` reads each log
//            to its end and finds none, it presumes a time that is ending. A peer is noted as aware
//            only once every log has bound the witness, so that `recover` cannot forget that too.

#include "cluster/members/records/settings.h"

namespace harbor {

using IsReceiver = std::function<bool(std::string_view peer)>;

bool HasUserThatMayBeAlone(const Settings& settings);

bool IsAware(const Settings& primary, const std::string& peer);
// The peer's logs must hold a word with a witness, and no word without one may have followed.
void NoteAware(Settings& primary, const std::string& peer);
bool AreAllAware(const Settings& primary, const IsReceiver& is_receiver);

bool MayBeginAlone(const Settings& primary, const IsReceiver& is_receiver);
// For a log, with the settings that it has bound.
bool AnswersAlone(const Settings& bound, const IsReceiver& is_receiver);

// For `recover`, which may have missed a time alone. The settings keep any pact.
void PresumeAlone(Settings& recovered, WallMs now_ms);

// For ChangeSettings. Throws kRefused for a change that breaks rule 4.
void ReviewAlone(const Settings& before, Settings& after);

}  // namespace harbor
