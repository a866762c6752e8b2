#include "log/directory/standing.h"

#include <fmt/format.h>

#include "core/base/error.h"

namespace harbor {
namespace {

using Wait = Standing::Searching::Wait;

constexpr std::string_view kStartNodes = "start every node that still has its disk";

std::string AcceptCommand(AcceptedLoss remedy) {
  return fmt::format("`harbor accept-loss{}`", remedy == AcceptedLoss::kWholeLog ? " --empty" : "");
}

std::string WhatIsLost(const Loss& loss) {
  switch (loss.kind) {
    case Loss::Kind::kStripe:
      return "more blocks of a committed stripe are lost than the code can bear";
    case Loss::Kind::kEnd:
      return fmt::format("it is lost after position {}, but {} knows that {} was committed",
                         loss.last, loss.witness, loss.committed);
    case Loss::Kind::kLanded:
      return fmt::format("its entries after position {} may have been lost with landing stream {}",
                         loss.last, loss.witness);
    case Loss::Kind::kNearlyAll:
      return "too little of it is left to go on from";
    case Loss::Kind::kNeverSeeded:
      return "it had not been seeded when this cluster was promoted";
    case Loss::Kind::kBatches:
      return "some of its batches are lost";
    case Loss::Kind::kRebuildable:
      return "stored data is lost, but every key can be built again from the rest";
    case Loss::Kind::kEntries:
      return fmt::format("it is lost after position {}", loss.last);
    case Loss::Kind::kCheckpoints:
      break;
  }
  return "stored data is lost, and too little is left to go on from";
}

std::string Message(const Loss& loss) {
  return fmt::format("{}; {}, or give up what is lost with {}", WhatIsLost(loss), kStartNodes,
                     AcceptCommand(loss.remedy()));
}

std::string Message(const Standing::Searching& searching) {
  const std::string names = fmt::format("{}", fmt::join(searching.names, ", "));
  switch (searching.wait) {
    case Wait::kHolders:
      return fmt::format("waiting for {}", names);
    case Wait::kSilentNodes:
      return fmt::format("waiting for {}, which may have a later directory of it", names);
    case Wait::kStreams:
      return fmt::format("its landing streams are not open{}{}",
                         searching.reason.empty() ? "" : ": ", searching.reason);
    case Wait::kFullWidth:
      return "too few nodes are up to store its last stripe, which is too large for etcd";
    case Wait::kNone:
      break;
  }
  return "";
}

std::string Message(const Standing::Stale& stale) {
  std::string recover =
      fmt::format("{}; {} and run `harbor recover --force`", stale.reason, kStartNodes);
  switch (stale.cause) {
    case Standing::Stale::Cause::kOtherHistory:
      return recover + " to turn to that history, or give it up with " +
             AcceptCommand(stale.remedy);
    case Standing::Stale::Cause::kMissedWrites:
      return recover + ", or give up what is lost with " + AcceptCommand(stale.remedy);
    case Standing::Stale::Cause::kOldEtcd:
      break;
  }
  return recover;
}

std::string Message(const Standing::Lost& lost) { return Message(lost.loss); }
std::string Message(const Standing::Establishing& /*establishing*/) { return ""; }
std::string Message(const Standing::Failed& failed) { return failed.reason; }

std::string Message(const Standing::ReadOnly& open) {
  return open.loss ? Message(*open.loss)
                   : "too few nodes are up to write a stripe; only reads are served";
}

std::string Message(const Standing::Writable& open) {
  return open.loss ? Message(*open.loss) : open.no_spare.value_or("");
}

}  // namespace

AcceptedLoss Loss::remedy() const {
  const bool nothing_is_left =
      kind == Kind::kNearlyAll || kind == Kind::kNeverSeeded || kind == Kind::kCheckpoints;
  return nothing_is_left ? AcceptedLoss::kWholeLog : AcceptedLoss::kTail;
}

AcceptedLoss Standing::remedy() const {
  if (const auto* stale = As<Stale>()) return stale->remedy;
  if (const auto* failed = As<Failed>()) return failed->remedy;
  return loss() != nullptr ? loss()->remedy() : AcceptedLoss::kNone;
}

const Loss* Standing::loss() const {
  if (const auto* lost = As<Lost>()) return &lost->loss;
  if (const auto* open = As<ReadOnly>(); open != nullptr && open->loss) return &*open->loss;
  if (const auto* open = As<Writable>(); open != nullptr && open->loss) return &*open->loss;
  return nullptr;
}

std::vector<CopyId> Standing::LostExtents() const {
  return loss() != nullptr ? loss()->extents : std::vector<CopyId>{};
}

bool Standing::IsHeldUp() const {
  if (const auto* searching = As<Searching>()) return searching->wait != Wait::kNone;
  if (const auto* open = As<Writable>()) return open->loss || open->no_spare;
  return !Is<Establishing>();
}

std::string Standing::Describe() const {
  return std::visit([](const auto& state) { return Message(state); }, state_);
}

void Standing::Become(Searching searching) {
  HARBOR_CHECK(IsUndecided() && searching.names.size() == searching.nodes.size());
  state_ = std::move(searching);
}

void Standing::Become(Stale stale) {
  HARBOR_CHECK(IsUndecided());
  HARBOR_CHECK((stale.cause == Stale::Cause::kOldEtcd) == (stale.remedy == AcceptedLoss::kNone));
  state_ = std::move(stale);
}

void Standing::BecomeReadOnly() {
  HARBOR_CHECK(Is<Searching>());
  state_ = ReadOnly{};
}

void Standing::EndWait(Wait wait) {
  if (Is<Searching>() && As<Searching>()->wait == wait) state_ = Searching{};
}

void Standing::Become(Establishing establishing) {
  HARBOR_CHECK(Is<Searching>() || Is<Establishing>());
  state_ = establishing;
}

void Standing::BecomeWritable() {
  HARBOR_CHECK(Is<Establishing>());
  state_ = Writable{};
}

void Standing::NoteNoSpare(std::optional<std::string> reason) {
  HARBOR_CHECK(Is<Writable>());
  std::get<Writable>(state_).no_spare = std::move(reason);
}

void Standing::NoteLoss(Loss loss) {
  if (auto* reading = std::get_if<ReadOnly>(&state_)) {
    reading->loss = std::move(loss);
  } else if (auto* writing = std::get_if<Writable>(&state_)) {
    writing->loss = std::move(loss);
  } else {
    HARBOR_CHECK(IsUndecided());
    state_ = Lost{std::move(loss)};
  }
}

void Standing::TakeBackLoss() {
  if (auto* reading = std::get_if<ReadOnly>(&state_)) reading->loss.reset();
  if (auto* writing = std::get_if<Writable>(&state_)) writing->loss.reset();
  if (Is<Lost>()) state_ = Searching{};
}

void Standing::BecomeFailed(std::string reason) { state_ = Failed{std::move(reason), remedy()}; }

}  // namespace harbor
