#pragma once

#include <list>

#include "front/status/report.h"

namespace harbor {

// Names etcd's alarms, and the members that it is working without.
std::list<Advice> AdviseOnEtcd(const StoreHealth& etcd);

}  // namespace harbor
