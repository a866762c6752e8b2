#pragma once

namespace harbor {

// From now on the first SIGINT or SIGTERM is only noted, and the second ends the process.
void CatchInterrupts();
bool WasInterrupted();

}  // namespace harbor
