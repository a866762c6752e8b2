#include "log/takeover/decision.h"

#include <array>

namespace harbor {
namespace {

using enum Finding;
using enum Decision;

struct Case {
  Finding finding;
  std::array<Decision, 3> by_consent;
};

// With too little left, the operator is still asked for the tail first. Only the refusal
// of that suggests `--empty`.
// clang-format off
constexpr auto kTable = std::to_array<Case>({
    //  Consent to lose: nothing        the tail       the whole log
    {kWhole,            {kKeep,         kKeep,         kKeep}},
    {kShort,            {kAskForTail,   kCutBack,      kEmpty}},
    {kTooLittle,        {kAskForTail,   kAskForAll,    kEmpty}},
    {kDoubted,          {kAskForTail,   kKeep,         kKeep}},
    {kUnnamed,          {kAskForAll,    kAskForAll,    kEmpty}},
    {kOldEtcd,          {kAskToRecover, kAskToRecover, kAskToRecover}},
    {kNeverSeeded,      {kAskForAll,    kAskForAll,    kEmpty}},
});
// clang-format on

}  // namespace

Finding Examine(const Evidence& evidence) {
  if (!evidence.has_directory || !evidence.bears_given_up) return kTooLittle;
  if (!evidence.lacks_stripe && evidence.end >= evidence.mark) return kWhole;
  return evidence.has_checkpoint ? kShort : kTooLittle;
}

Finding Examine(const Pointer& pointer) {
  HARBOR_CHECK(pointer.doubt.has_value());
  if (pointer.doubt->etcd_is_old) return kOldEtcd;
  return pointer.directory.holders.empty() ? kUnnamed : kDoubted;
}

Decision Decide(Finding finding, AcceptedLoss consent) {
  const Case& row = kTable.at(Raw(finding));
  HARBOR_CHECK(row.finding == finding);
  return row.by_consent.at(Raw(consent));
}

AcceptedLoss RemedyFor(Decision decision) {
  if (decision == kAskForTail) return AcceptedLoss::kTail;
  return decision == kAskForAll ? AcceptedLoss::kWholeLog : AcceptedLoss::kNone;
}

}  // namespace harbor
