#include "mirror/sites/following.h"

#include <algorithm>

#include "mirror/sites/awaited_word.h"
#include "mirror/sites/founding.h"
#include "mirror/sites/reign_news.h"
#include "mirror/wire/admission.h"
#include "mirror/wire/own_settings.h"

namespace harbor {

Task<> NamePredecessor(OpenLog& open_log, Location peer) {
  const DirectoryState& state = open_log.state();
  const bool came_from_it =
      state.origin.name == peer.name || std::ranges::count(state.settings.primaries, peer.name) > 0;
  if (!came_from_it || peer.others.empty()) co_return;
  Cluster& cluster = open_log.context.cluster;
  const Predecessor predecessor{cluster.settings().name, peer.name, ReignOf(open_log)};
  co_await cluster.network().Call(PeerAt(peer.name, peer.others.front()), predecessor);
}

Reign ReignOf(const OpenLog& open_log) {
  return ReignOf(open_log.state().settings, open_log.state().history, open_log.entries.last());
}

Task<> JoinReign(OpenLog& open_log, Reign source, ReignNews news) {
  Cluster& cluster = open_log.context.cluster;
  const auto may_join = [source, own = ReignOf(open_log)](const Settings& settings) {
    return settings.TakesEntries() &&
           StandingOf(source, settings.followed, own) == ReignStanding::kToBeJoined;
  };
  if (may_join(cluster.settings())) {
    const role_events::Join event{source, source == news.latest ? news.leader : ""};
    co_await ChangeOwnSettings(cluster, [event, news, may_join](Settings& settings) {
      if (!may_join(settings)) return;
      settings = Transition(settings, event);
      AddPrimaries(settings, news.primaries);
      StoreIfNews(settings, news.awaited);
    });
  }
  while (open_log.state().settings.version < cluster.settings().version) {
    co_await open_log.directory->changed().Wait();
  }
}

Task<> YieldIfOutranked(OpenLog& open_log, ReignNews news) {
  const Reign& later = news.latest;
  const Settings& bound = open_log.state().settings;
  if (!later.Supersedes(LatestKnown(bound.followed, ReignOf(open_log)))) co_return;
  if (!bound.TakesEntries()) open_log.YieldTo(later);
  co_await NoteReign(open_log.context.cluster, later, news.leader);
}

Task<> YieldIfOutranked(OpenLog& open_log, std::string peer, SinkState sink) {
  if (open_log.context.cluster.network().IsReceiver(peer)) co_return;
  const Settings& bound = open_log.state().settings;
  if (const Predecessor earlier = PredecessorAt(peer, sink, bound); Replaces(bound, earlier)) {
    open_log.executor.Depose();
    co_await GiveWayIfReplacing(open_log.context.cluster, earlier);
    co_return;
  }
  // The next swap of news brings the leader's name.
  co_await YieldIfOutranked(open_log, {LatestKnown(sink.followed, sink.reign)});
}

}  // namespace harbor
