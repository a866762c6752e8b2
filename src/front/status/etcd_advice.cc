#include "front/status/etcd_advice.h"

#include "front/status/words.h"

namespace harbor {

std::list<Advice> AdviseOnEtcd(const StoreHealth& etcd) {
  std::list<Advice> advice;
  if (!etcd.alarms.empty()) {
    advice.push_back({Severity::kCritical, "etcd-alarm",
                      fmt::format("etcd refuses writes ({}), so no log can change its owner and "
                                  "this cluster cannot change its role.",
                                  fmt::join(etcd.alarms, ", ")),
                      "Empty all its members, start them, and run `harbor recover`."});
  }
  if (!etcd.silent.empty()) {
    advice.push_back(
        {Severity::kWarning, "etcd-members",
         fmt::format("{} not answer: {}.",
                     CountText(etcd.silent.size(), "etcd member does", "etcd members do"),
                     ListText(etcd.silent)),
         "Check the disk, and start or restart the member. If its data is lost, start "
         "it on an empty folder."});
  }
  return advice;
}

}  // namespace harbor
