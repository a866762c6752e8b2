#pragma once

// When and how a log begins a term of its own.

#include "log/directory/log_context.h"
#include "log/format/directory_state.h"

namespace harbor {

// The term that a primary starts after `last`.
Term NewTerm(const Settings& settings, const History& history, Position last);

// The line of the log's last term, empty or not, if this cluster may go on in it.
Added<TermId> OwnLine(const DirectoryState& state);

// Whether the cluster's settings would make a primary of a log that was never filled, and that the
// promotion could not check. It would answer nil for all of its keys, so it must not bind them.
bool IsPromotedUnfilled(const LogContext& context, const DirectoryState& state, Position last);

}  // namespace harbor
