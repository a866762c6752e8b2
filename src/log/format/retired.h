#pragma once

#include "core/base/pack.h"

namespace harbor {

// Keeps the place of a stored field that an earlier release wrote. Any value is read and dropped.
struct Retired {
  template <class Packer>
  void msgpack_pack(Packer& packer) const {
    packer.pack_nil();
  }
  void msgpack_unpack(const msgpack::object& /*packed*/) {}
};

}  // namespace harbor
