#pragma once

#include "cli/objects/object_store.h"
#include "cli/objects/s3_access.h"

namespace harbor {

// `url` is "s3://bucket" or "s3://bucket/path". Throws kInvalid for any other. A Put reads its
// object back, since some stores do not check the sum that comes with it.
std::unique_ptr<ObjectStore> OpenS3Store(const std::string& url, S3Access access);

}  // namespace harbor
