#include "cli/operate/change_feed.h"

namespace harbor {

Task<> ChangeFeed::ReadFrom(Site& site, Position through) {
  request_.span.through = through;
  for (bool is_last = false; !is_last;) {
    KeyChanges page = co_await site.CallOwner(request_, ListChanges::kCall);
    request_.span.after = page.through;
    is_last = page.is_last;
    take_(page);
  }
}

Task<> ChangeFeed::CatchUp() {
  const DescribeLog describe{request_.log};
  while (true) {
    Result<> read = co_await Try(ReadFrom(primary_, UINT64_MAX));
    if (!read.Is(Fault::kNotFound) || &keeper_ == &primary_) co_return void(*read);
    const LogDescription kept = co_await keeper_.CallOwner(describe);
    const LogDescription own = co_await primary_.CallOwner(describe);
    const Position shared =
        CommonPrefix(kept.history, kept.end.position, own.history, own.end.position);
    if (shared <= at().position) {
      Fail(Fault::kNotFound, "log {} of {} does not lead from that time to what {} has now",
           Raw(request_.log), keeper_.name(), primary_.name());
    }
    co_await ReadFrom(keeper_, shared);
  }
}

Task<> RequirePrimary(Site& site) {
  co_await site.RefreshToChange();
  if (site.settings().TakesWrites()) co_return;
  Fail(Fault::kRefused, "{} takes no writes; give the primary's file with -c", site.name());
}

}  // namespace harbor
