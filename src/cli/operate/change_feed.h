#pragma once

#include "cli/operate/site.h"
#include "node/requests/guarded_writes.h"
#include "node/requests/key_changes.h"

namespace harbor {

// Follows what is written to one log of a primary, so that a command's own writes undo none of it.
class ChangeFeed {
 public:
  using Take = std::function<void(KeyChanges&)>;

  // `take` gets each page that answers `request`, and later ones. What the primary has trimmed is
  // read from `keeper`, which may be the same site.
  ChangeFeed(Site& primary, Site& keeper, ListChanges request, Take take)
      : primary_(primary), keeper_(keeper), request_(std::move(request)), take_(std::move(take)) {}

  // Reads to the log's end. Throws kNotFound if neither site has the entries that lead there.
  Task<> CatchUp();
  // The last entry that it has read.
  LogPoint at() const { return request_.span.after; }

  // Sends writes that were judged by all that it has read. There are no outcomes if the primary has
  // trimmed past that; catch up, and judge them again.
  template <class Request>
  Task<WriteOutcomes> Write(Request request) {
    request.log = request_.log;
    request.since = at();
    auto written = co_await Try(primary_.CallOwner(std::move(request), ListChanges::kCall));
    co_return written.Is(Fault::kNotFound) ? WriteOutcomes() : std::move(*written);
  }

 private:
  Task<> ReadFrom(Site& site, Position through);

  Site& primary_;
  Site& keeper_;
  ListChanges request_;
  Take take_;
};

// Refreshes the site for a change. Throws kRefused unless it takes writes.
Task<> RequirePrimary(Site& site);

}  // namespace harbor
