#pragma once

#include <list>

#include "front/status/report.h"

namespace harbor {

// Empty if the cluster has no witness.
std::optional<WitnessReading> ReportWitness(const Survey& survey);
std::string WitnessText(const WitnessReading& witness);
std::list<Advice> AdviseOnWitness(const Report& report);

}  // namespace harbor
