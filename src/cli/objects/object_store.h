#pragma once

#include <map>
#include <set>

#include "core/base/types.h"
#include "core/runtime/task.h"

namespace harbor {

struct ObjectRange {
  uint64_t offset = 0;
  uint64_t size = 0;  // Not 0.
};

// Where a backup's objects are kept. An object is named "folder/name", and is written once. Errors
// say which object they are about. The simulator replaces it.
class ObjectStore {
 public:
  using Sizes = std::map<std::string, uint64_t>;

  virtual ~ObjectStore() = default;

  // The same for any two ways of writing it, as far as that can be told.
  virtual std::string url() const = 0;
  // The same, with the host if there is one.
  virtual std::string place() const { return url(); }
  // The object appears whole or not at all, and is durable on return.
  virtual Task<> Put(std::string name, Bytes contents) = 0;
  // For a small object that must be stored before others can be deleted.
  virtual Task<> PutEvenIfFull(std::string name, Bytes contents) {
    return Put(std::move(name), std::move(contents));
  }
  // Short only at the object's end. Throws kNotFound if the store says that there is none.
  virtual Task<Bytes> Get(std::string name, std::optional<ObjectRange> range) = 0;
  // By their whole names.
  virtual Task<Sizes> List(std::string folder) = 0;
  // The objects that a store which keeps versions shows as deleted. None if it does not tell.
  virtual Task<std::set<std::string>> ListDeleted(std::string /*folder*/) { co_return {}; }
  // A missing object is no error.
  virtual Task<> Delete(std::string name) = 0;
};

}  // namespace harbor
