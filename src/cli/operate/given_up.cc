#include "cli/operate/given_up.h"

namespace harbor {
namespace {

std::string GivenUpKey(LogId log) { return fmt::format("harbor/given_up/{}", Raw(log)); }

}  // namespace

Task<> NoteGivenUp(Site& site, LogId log) {
  co_await site.meta().Commit({.put = {{GivenUpKey(log), PackMeta(site.settings().demotions)}}});
}

Task<bool> WasGivenUp(Site& site, LogId log) {
  const auto read = co_await site.meta().Commit({.get = {GivenUpKey(log)}});
  co_return read.got[0].value == PackMeta(site.settings().demotions);
}

}  // namespace harbor
