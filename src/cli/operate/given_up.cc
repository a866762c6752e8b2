#include "cli/operate/given_up.h"

namespace harbor {
namespace {

std::string GivenUpKey(LogId log) { return fmt::format("harbor/given_up/{}", Raw(log)); }

Bytes NoteOf(const Settings& settings, bool whole_while_deposed) {
  return whole_while_deposed ? PackMeta(std::vector{settings.demotions, settings.era})
                             : PackMeta(settings.demotions);
}

}  // namespace

Task<> NoteGivenUp(Site& site, LogId log, AcceptedLoss loss) {
  const Settings& settings = site.settings();
  const Bytes note = NoteOf(settings, loss == AcceptedLoss::kWholeLog && settings.IsFrozen());
  co_await site.meta().Commit({.put = {{GivenUpKey(log), note}}});
}

Task<bool> WasGivenUp(Site& site, LogId log, bool going_back) {
  const auto read = co_await site.meta().Commit({.get = {GivenUpKey(log)}});
  const Bytes& note = read.got[0].value;
  co_return note == NoteOf(site.settings(), true) ||
      (!going_back && note == NoteOf(site.settings(), false));
}

}  // namespace harbor
