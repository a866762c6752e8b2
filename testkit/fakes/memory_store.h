#pragma once

#include <functional>

#include "cli/objects/object_store.h"
#include "core/runtime/signal.h"

namespace harbor {

// An object store whose calls take a few milliseconds each, and end in any order.
class MemoryStore final : public ObjectStore {
 public:
  std::map<std::string, Bytes> objects;
  // Sees each call ("put", "get", "list" or "delete") before it takes effect, and may throw.
  std::function<void(std::string_view call, const std::string& name)> before;
  // Listings leave these objects out.
  std::function<bool(const std::string& name)> hides;

  std::string url() const override { return "memory"; }

  Task<> Put(std::string name, Bytes contents) override {
    co_await Reach("put", name);
    HARBOR_CHECK(objects.emplace(name, std::move(contents)).second);
    co_await Sleep(1ms);
  }

  Task<Bytes> Get(std::string name, std::optional<ObjectRange> range) override {
    co_await Reach("get", name);
    if (!objects.contains(name)) Fail(Fault::kNotFound, "there is no {}", name);
    const Bytes& object = objects.at(name);
    co_return range ? object.substr(std::min(range->offset, object.size()), range->size) : object;
  }

  Task<Sizes> List(std::string folder) override {
    co_await Reach("list", folder);
    Sizes sizes;
    for (const auto& [name, object] : objects) {
      if (name.starts_with(folder + "/") && !(hides && hides(name))) sizes[name] = object.size();
    }
    co_return sizes;
  }

  Task<> Delete(std::string name) override {
    co_await Reach("delete", name);
    objects.erase(name);
  }

 private:
  Task<> Reach(std::string_view call, const std::string& name) const {
    co_await Sleep(1ms * (1 + Random() % 10));
    if (before) before(call, name);
  }
};

}  // namespace harbor
