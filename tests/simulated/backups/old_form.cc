#include "tests/simulated/backups/old_form.h"

#include <ranges>

namespace harbor::simulate {
namespace {

void RewriteManifests(Backups& run, const std::function<void(Chain&)>& change_chain,
                      const std::function<void(Term&)>& change_term) {
  for (const RoundId& round : run.Contents().rounds) {
    BackupManifest manifest = *run.Attempt(ReadManifest(run.store, round));
    for (auto& chains : std::views::values(manifest.chains)) {
      std::ranges::for_each(std::views::values(chains), change_chain);
    }
    for (ChainLink& link : std::views::values(manifest.links)) {
      std::ranges::for_each(link.terms, change_term);
    }
    run.store.objects.at(ManifestName(round)) = WrapRecord(Pack(manifest));
  }
}

}  // namespace

void RewriteAsLevel2(Backups& run) {
  const auto lower = [](Chain& chain) {
    chain.level = FormatLevel{2};
    chain.dating.reset();
    chain.rulers.reset();
  };
  RewriteManifests(run, lower, [](Term&) {});
  std::erase_if(run.store.objects, [](const auto& object) {
    return object.first.starts_with(kIndexFolder) && !object.first.ends_with(".id");
  });
}

void RewriteAs040(Backups& run) {
  RewriteAsLevel2(run);
  UnnameLosses(run);
}

void UnnameLosses(Backups& run) {
  const auto unname = [](TermId& id) { id = TermId{Mix(Raw(id)) | 1}; };
  const auto unname_ends = [&](Chain& chain) {
    unname(chain.end.term);
    unname(chain.base.ready.term);
  };
  RewriteManifests(run, unname_ends, [&](Term& term) { unname(term.id); });
}

}  // namespace harbor::simulate
