#pragma once

#include "testkit/simulator/deployment.h"

namespace harbor::simulate {

// While it exists, each site's operator takes a new data key into use now and then, whatever else
// is going on. The first one turns encryption on, if it is off.
class KeyRotations {
 public:
  explicit KeyRotations(Deployment& deployment);

 private:
  Scope scope_;
};

}  // namespace harbor::simulate
