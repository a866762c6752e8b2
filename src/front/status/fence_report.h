#pragma once

#include <list>

#include "front/status/report.h"

namespace harbor {

// Empty if the cluster has no witness.
std::optional<WitnessReading> ReportWitness(const Survey& survey);
std::optional<std::string> UnawareHeirOf(const Settings& primary);
std::string_view NameOf(FailoverPolicy::Mode mode);
std::string PolicyText(const FailoverPolicy& policy);
std::string FailoverText(const WitnessReading& witness);
std::string WitnessText(const WitnessReading& witness);
std::list<Advice> AdviseOnWitness(const Report& report);

}  // namespace harbor
