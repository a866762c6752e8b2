#include "front/web/shared_report.h"

#include "front/status/json.h"

namespace harbor {

Task<SharedReport::Json> SharedReport::Get() {
  if (Now() >= stale_at_) {
    if (refreshing_.size() == 0) refreshing_.Spawn(Refresh());
    co_await refreshed_.Wait();
  }
  co_return json_;
}

Task<> SharedReport::Refresh() {
  Survey survey = co_await SurveyFromNode(cluster_.network(), cluster_.meta(), cluster_.view());
  // A large cluster's report takes milliseconds to write, which commits must not wait for.
  json_ = co_await Blocking([survey = std::move(survey)] {
    return std::make_shared<const std::string>(ReportJson(BuildReport(survey)));
  });
  stale_at_ = Now() + kFreshFor;
  refreshed_.Notify();
}

}  // namespace harbor
