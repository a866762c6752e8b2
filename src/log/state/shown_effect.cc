#include "log/state/shown_effect.h"

#include "core/base/error.h"
#include "log/state/members.h"
#include "log/state/stamps.h"
#include "log/state/unfinished.h"

namespace harbor {
namespace {

using Details = std::vector<EffectDetail>;

EffectDetail Count(std::string_view name, uint64_t count) {
  return {name, static_cast<int64_t>(count)};
}

void AddName(MemberKind member, BytesView name, Details& details) {
  switch (member) {
    case MemberKind::kField:
      return details.push_back({"field", name});
    case MemberKind::kElement:
      return details.push_back({"place", DecodePlace(name)});
    case MemberKind::kSetMember:
    case MemberKind::kScore:
      return details.push_back({"member", name});
    case MemberKind::kGroup:
      return details.push_back({"group", name});
    case MemberKind::kConsumer:
      details.push_back({"group", TakeGroup(name)});
      return details.push_back({"consumer", name});
    case MemberKind::kPending:
      details.push_back({"group", TakeGroup(name)});
      [[fallthrough]];
    case MemberKind::kMessage:
      return details.push_back({"id", MessageId::Decode(name).Text()});
    case MemberKind::kOrder:
    case MemberKind::kOwned:
    case MemberKind::kPlaced:
      break;
  }
}

void AddValue(MemberKind member, BytesView value, const LogTime& dates, Details& details) {
  if (member == MemberKind::kScore) {
    details.push_back({"score", ScoreText(DecodeScore(value))});
  } else if (member == MemberKind::kMessage) {
    details.push_back({"fields", DecodeMessage(value)});
  } else if (member == MemberKind::kGroup) {
    details.push_back({"last_id", GroupState::Decode(value).last_delivered.Text()});
  } else if (member == MemberKind::kConsumer) {
    details.push_back({"seen_ms", DateOfStamp(ConsumerState::Decode(value).seen_ms, dates)});
  } else if (member == MemberKind::kPending) {
    const Delivery delivery = Delivery::Decode(value);
    details.push_back({"consumer", value.substr(value.size() - delivery.consumer.size())});
    details.push_back({"delivered_ms", DateOfStamp(delivery.at_ms, dates)});
    details.push_back(Count("deliveries", delivery.count));
  } else if (member != MemberKind::kSetMember) {
    details.push_back({"value", value});
  }
}

}  // namespace

Details DetailsOf(const Effect& effect, const LogTime& dates) {
  const KindTraits& traits = TraitsOf(effect.kind);
  HARBOR_CHECK(!IsBookkeeping(effect.kind));
  Details details{{"key", effect.key}};
  if (traits.Has(KindTraits::kField)) AddName(traits.member, effect.field, details);
  if (traits.Has(KindTraits::kOffset)) details.push_back(Count("offset", effect.offset));
  if (traits.Has(KindTraits::kValue)) AddValue(traits.member, effect.value, dates, details);
  if (traits.type == KeyType::kStream) {
    details.push_back({"last_id", StreamSummary::Decode(effect.summary).last.Text()});
  }
  if (traits.Has(KindTraits::kCount)) {
    const bool is_hash = traits.type == KeyType::kHash;
    details.push_back(Count(is_hash ? "field_count" : "count", effect.field_count));
  }
  if (traits.Has(KindTraits::kDeadline)) {
    const Deadline deadline = AsFinished(effect.deadline);
    const EffectDetail::Expiry expiry{dates.DateOf(deadline), deadline.never()};
    details.push_back({"expires_ms", expiry});
  }
  return details;
}

}  // namespace harbor
