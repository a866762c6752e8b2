#include "log/format/directory_state.h"

#include <algorithm>

#include "log/format/owed.h"
#include "log/format/past_edits.h"
#include "log/format/unnamed_losses.h"

namespace harbor {
namespace {

std::optional<StoredFile> Exchange(StoredFiles& files, const std::string& name,
                                   std::optional<StoredFile> file) {
  auto before = files.extract(name);
  if (file) files[name] = std::move(*file);
  if (before.empty()) return std::nullopt;
  return std::move(before.mapped());
}

// Tells the newest checkpoint what a file was before a change, unless it knows an earlier form.
void Remember(DirectoryState& state, const std::string& name, std::optional<StoredFile> before,
              Loose& loose) {
  if (state.checkpoints.empty()) return LetGo(state, before, loose);
  auto& differences = state.checkpoints.back().differences;
  const auto [known, added] = differences.try_emplace(name);
  if (added) std::swap(known->second, before);
  LetGo(state, before, loose);
  if (!known->second && !state.files.contains(name)) differences.erase(known);
}

void SetFile(DirectoryState& state, const std::string& name, std::optional<StoredFile> file,
             Loose& loose) {
  if (file) Use(state, *file);
  Remember(state, name, Exchange(state.files, name, std::move(file)), loose);
}

void ApplyRoll(DirectoryState& state, const Edit::Roll& roll, Loose& loose) {
  if (roll.sealed) {
    state.PushSegment(*roll.sealed, roll.segment);
    if (roll.segment.empty()) Add(loose, roll.sealed->holders);
    const auto left_out = [&](const Holder& holder) {
      return std::ranges::count(roll.sealed->holders, holder) == 0;
    };
    if (state.open) std::ranges::copy_if(state.open->holders, std::back_inserter(loose), left_out);
  }
  if (state.spare && state.spare->id != roll.open.id) Add(loose, state.spare->holders);
  state.open = roll.open;
  state.spare = roll.spare;
}

void ApplyWrite(DirectoryState& state, const Edit::WriteFile& write, Loose& loose) {
  const auto found = state.files.find(write.name);
  if (write.append && found != state.files.end()) {
    StoredFile& file = found->second;
    HARBOR_CHECK(file.extents.empty() && write.extents.empty());
    if (!state.checkpoints.empty())
      state.checkpoints.back().differences.try_emplace(write.name, file);
    file.small += write.small;
    file.size += write.small.size();
    return;
  }
  StoredFile file{.small = write.small, .size = write.small.size(), .key = write.key};
  file.extents.reserve(write.extents.size());
  for (const Extent& extent : write.extents) {
    state.extents.Put(extent);
    file.extents.push_back(extent.id);
    file.size += extent.payload_bytes;
  }
  SetFile(state, write.name, std::move(file), loose);
}

void ApplyFork(DirectoryState& state, const Edit::Fork& fork, Loose& loose) {
  HARBOR_CHECK(!state.fork && state.files.empty() && state.SealedEnd().position == 0);
  state.fork = fork.at;
  for (const auto& [name, file] : fork.files) {
    SetFile(state, name, file, loose);
  }
}

void ApplyMove(DirectoryState& state, const Edit::MoveFile& move, Loose& loose) {
  const auto found = state.files.find(move.from);
  if (found == state.files.end() || move.to == move.from) return;
  if (move.to) SetFile(state, *move.to, found->second, loose);
  SetFile(state, move.from, std::nullopt, loose);
}

void ApplyReplace(DirectoryState& state, const Edit::ReplaceHolder& replace, Loose& loose) {
  Holder unused = replace.holder;
  if (std::optional<Extent> extent = state.extents.Find(replace.extent)) {
    std::swap(extent->holders.at(replace.index), unused);
    state.extents.Put(*extent);
  }
  loose.push_back(unused);
}

void ApplyNarrow(DirectoryState& state, const Edit::Narrow& narrow, Loose& loose) {
  std::optional<Extent> extent = state.extents.Find(narrow.extent);
  if (!extent || extent->extras() == 0) return;
  Add(loose, extent->KeepOnly(narrow.kept));
  state.extents.Put(*extent);
}

void ApplyCheckpoint(DirectoryState& state, const Checkpoint& checkpoint, Loose& loose) {
  if (state.checkpoints.size() == DirectoryState::kMaxCheckpoints) {
    Checkpoint dropped = std::move(state.checkpoints.back());
    state.checkpoints.pop_back();
    for (auto& [name, file] : dropped.differences) {
      Remember(state, name, std::move(file), loose);
    }
  }
  state.checkpoints.push_back(checkpoint);
}

void ApplyTrim(DirectoryState& state, const Edit::Trim& trim, Loose& loose) {
  if (trim.settings_version != state.settings.version || state.rewind_to) return;
  HARBOR_CHECK(trim.checkpoints < state.checkpoints.size());
  RetireCheckpoints(state, trim, loose);
  HARBOR_CHECK(trim.through <= state.checkpoints.front().low);
  while (!state.segments.empty() && state.segments.front().last <= trim.through) {
    RetireOldestSegment(state, loose);
  }
  const std::deque<Segment>& past = state.past.segments;
  state.history.ForgetBefore(past.empty() ? state.trimmed.position : past.front().first - 1);
  for (const Peer& peer : state.settings.peers) {
    if (peer.id == ClusterId{}) continue;
    Position& trimmed = state.trimmed_for[peer.id];
    trimmed = std::max(trimmed, std::min(trim.through, state.trimmed.position));
  }
}

void ApplyPeerEvidence(DirectoryState& state, const Edit& edit) {
  if (edit.peer_evidence) {
    if (!state.peer_evidence) state.peer_evidence.emplace();
    state.peer_evidence->insert_or_assign(edit.peer_evidence->first, edit.peer_evidence->second);
  }
  if (!state.peer_evidence) return;
  std::erase_if(*state.peer_evidence,
                [&](const auto& one) { return state.settings.FindPeer(one.first) == nullptr; });
}

}  // namespace

std::vector<Holder> DirectoryState::Apply(const Edit& edit) {
  // Each of these may make the sink refuse what a lander would confirm.
  HARBOR_CHECK(!grant || !(edit.settings || edit.seed || edit.rewind_to));
  HARBOR_CHECK(!grant || !edit.origin ||
               (edit.origin->name == origin.name && edit.origin->filter == origin.filter));
  HARBOR_CHECK(!grant || !edit.term || grant.is_own() || edit.term->line() == grant.term);
  Loose loose;
  if (edit.grant) grant = *edit.grant;
  if (edit.settings) settings = *edit.settings;
  if (edit.history) history = *edit.history;
  if (edit.widening) widening = edit.widening;
  if (edit.term) AddTerm(*edit.term);
  if (edit.roll) ApplyRoll(*this, *edit.roll, loose);
  if (edit.fork) ApplyFork(*this, *edit.fork, loose);
  if (edit.write_file) ApplyWrite(*this, *edit.write_file, loose);
  if (edit.move_file) ApplyMove(*this, *edit.move_file, loose);
  if (edit.replace_holder) ApplyReplace(*this, *edit.replace_holder, loose);
  if (edit.narrow) ApplyNarrow(*this, *edit.narrow, loose);
  if (edit.origin) origin = *edit.origin;
  if (edit.sole_source) sole_source = *edit.sole_source;
  if (edit.leads) leads = *edit.leads;
  if (edit.suspects) suspects = *edit.suspects;
  if (edit.damaged) damaged = edit.damaged;
  if (edit.ends_arrears || !MayHaveArrears(settings)) owed.reset();
  if (edit.peer_evidence || edit.settings) ApplyPeerEvidence(*this, edit);
  // Probes may overtake each other.
  if (edit.catch_up && (!catch_up || !catch_up->since.IsAfter(edit.catch_up->since))) {
    catch_up = edit.catch_up;
  }
  if (edit.scrubbed_through_ms) scrubbed_through_ms = *edit.scrubbed_through_ms;
  if (edit.start_after) {
    HARBOR_CHECK(SealedEnd().position == 0 && past.stretches.empty());
    trimmed = *edit.start_after;
    for (const Checkpoint& checkpoint : std::exchange(checkpoints, {})) {
      LetGo(*this, checkpoint.differences, loose);
    }
  }
  if (edit.seed) seed = *edit.seed;
  if (edit.checkpoint) ApplyCheckpoint(*this, *edit.checkpoint, loose);
  if (edit.trim) ApplyTrim(*this, *edit.trim, loose);
  if (edit.forget) ApplyForgetting(*this, *edit.forget, loose);
  if (edit.pin) ApplyPinning(*this, *edit.pin, loose);
  if (edit.unpin) ApplyUnpinning(*this, *edit.unpin, loose);
  if (edit.rewind_to) rewind_to = edit.rewind_to;
  committed = std::max(committed, edit.committed);
  return loose;
}

void DirectoryState::PushSegment(const Extent& extent, const Segment& segment) {
  if (segment.empty()) return;
  HARBOR_CHECK(segment.first == SealedEnd().position + 1);
  extents.Put(extent);
  segments.push_back(segment);
  log_bytes += extent.payload_bytes;
}

Extent DirectoryState::PopSegment() {
  Extent extent = extents.Take(segments.back().extent);
  segments.pop_back();
  log_bytes -= extent.payload_bytes;
  return extent;
}

void DirectoryState::RestoreCheckpoint(Position last) {
  Loose left_to_the_sweep;
  while (true) {
    HARBOR_CHECK(!checkpoints.empty());
    for (auto& [name, file] : std::exchange(checkpoints.back().differences, {})) {
      LetGo(*this, Exchange(files, name, std::move(file)), left_to_the_sweep);
    }
    if (checkpoints.back().high.position <= last) return;
    checkpoints.pop_back();
  }
}

void DirectoryState::Recount() {
  log_bytes = 0;
  for (const Segment& segment : segments) {
    log_bytes += extents.at(segment.extent).payload_bytes;
  }
  past.segment_bytes = past.segment_disk_bytes = 0;
  for (const Segment& segment : past.segments) {
    past.CountSegment(extents.at(segment.extent), 1);
  }
  table_uses.clear();
  Use(*this, files);
  for (const Checkpoint& checkpoint : checkpoints) {
    Use(*this, checkpoint.differences);
  }
  for (const PastStretch& stretch : past.stretches) {
    Use(*this, stretch.differences);
  }
  for (const auto& [name, pin] : past.pins) {
    Use(*this, pin.files);
  }
}

void DirectoryState::NoteDropped(Position first, Position last) {
  constexpr size_t kMostRemembered = 8;
  if (first > last) return;
  if (!dropped) dropped.emplace();
  if (dropped->size() == kMostRemembered) dropped->pop_front();
  dropped->emplace_back(first, last);
}

bool DirectoryState::KeptKeyAt(BytesView key, Position position) const {
  const Filter wanted{{Bytes(key)}};
  const Widening* lacked = widening ? widening->LatestToLack(wanted) : nullptr;
  return origin.filter.Keeps(key) && (lacked == nullptr || lacked->at <= position);
}

bool DirectoryState::MayHaveForkedBy(Position position) const {
  const auto follows_fork = [&](const Term& term) {
    if (term.first > position) return false;
    // A standby knows of its source's losses only by the terms that it remembers.
    const bool is_unsure =
        !term.tags.empty() && term.first > 1 &&
        (&term == &history.terms.front() || MayHideLossAfter(history, term.first - 1));
    return is_unsure || term.era > 1 || history.HasLossAfter(term.first - 1);
  };
  // A dropped branch may have had this one's addresses, and have forked anywhere.
  if (fork) return true;
  // No term names a loss that 0.4.0 accepted.
  if (std::ranges::any_of(history.terms, follows_fork) ||
      (accepted_end && *accepted_end < position)) {
    return true;
  }
  return dropped && std::ranges::any_of(*dropped, [position](const auto& span) {
           return span.first <= position && position <= span.second;
         });
}

void DirectoryState::Empty() {
  DirectoryState emptied{.settings = settings, .past = {.pins = std::move(past.pins)}};
  for (auto& [pin_name, pin] : emptied.past.pins) {
    pin.kept_through = 0;
    for (const auto& [name, file] : pin.files) {
      for (const CopyId& id : file.extents) {
        emptied.extents.Put(extents.at(id));
      }
    }
  }
  emptied.dropped = dropped;
  emptied.family = family;
  emptied.Recount();
  *this = std::move(emptied);
}

void DirectoryState::AddTerm(const Term& term) {
  // A term that goes on after an empty one keeps the widening with which it began.
  const bool resumes = !term.tags.empty() && history.IdAt(term.first) == term.id;
  DropTermsAfter(resumes ? term.first : term.first - 1);
  history.Add(term);
  const bool written_here = term.tags.empty();
  if (written_here && !origin.filter.prefixes.empty()) {
    Widening own{std::exchange(origin.filter, {}), term.first};
    if (widening) own.earlier.push_back(*widening);
    widening = std::move(own);
  }
}

void DirectoryState::DropTermsAfter(Position last) {
  // A branch has the term of its fork before it has been filled that far.
  history.DropAfter(std::max(last, fork ? fork->position : 0));
  if (!widening || widening->at <= last) return;
  const Widening undone = *std::exchange(widening, {});
  origin.filter = undone.before;
  if (!undone.earlier.empty()) widening = undone.earlier.front();
}

Applied DirectoryState::SealedEnd() const {
  if (segments.empty()) return trimmed;
  return {segments.back().last, segments.back().last_time_ms};
}

}  // namespace harbor
