#include "node/host/consent_desk.h"

namespace harbor {

void ConsentDesk::Consider(const AcceptLoss& request, LogContext& context) {
  Standing& standing = context.standing;
  HARBOR_CHECK(standing.HasLost());
  if (context.closed()) return;
  Consent consent{request.loss, standing.LostExtents()};
  const bool is_repeat = context.consent().loss >= request.loss;
  // What the takeover was allowed does not cover a loss that came to light after it.
  if (!consent.extents.empty()) context.SetConsent({});
  if (context.claim.epoch() != request.epoch) {
    Fail(Fault::kRefused, "it has been opened anew, so run this again: {}", standing.Describe());
  }
  if (is_repeat || request.loss < standing.remedy()) {
    throw Error(Fault::kRefused, standing.Describe());
  }
  if (consent.extents.empty()) {
    standing.Become(Standing::Searching{});
    context.SetConsent(std::move(consent));
    return;
  }
  kept_[request.log] = {request.epoch, std::move(consent)};
  context.Close(Error(Fault::kNotOwner, "going on without its lost data"));
}

void ConsentDesk::PassOn(LogContext& context) {
  auto kept = kept_.extract(context.claim.log());
  if (!kept || Raw(kept.mapped().epoch) + 1 != Raw(context.claim.epoch())) return;
  context.SetConsent(kept.mapped().consent);
  kept.mapped().epoch = context.claim.epoch();
  kept_.insert(std::move(kept));
}

}  // namespace harbor
