#pragma once

// Records and messages are MessagePack arrays: a struct lists its fields with HARBOR_FIELDS.
// Fields may be added at the end only; a reader leaves missing ones at their defaults. It skips
// unknown ones in a message, but refuses a stored record that has any, lest it write it back
// without. So a field that is new since the last release is an Added.

#include <msgpack.hpp>
#include <optional>

#include "core/base/error.h"
#include "core/base/types.h"

namespace msgpack {
MSGPACK_API_VERSION_NAMESPACE(MSGPACK_DEFAULT_API_NS) {
  namespace adaptor {

  template <class Enum>
  struct convert<Enum, std::enable_if_t<std::is_enum_v<Enum>>> {
    const msgpack::object& operator()(const msgpack::object& object, Enum& value) const {
      value = static_cast<Enum>(object.as<std::underlying_type_t<Enum>>());
      return object;
    }
  };

  template <class Enum>
  struct pack<Enum, std::enable_if_t<std::is_enum_v<Enum>>> {
    template <class Stream>
    packer<Stream>& operator()(packer<Stream>& out, Enum value) const {
      return out.pack(harbor::Raw(value));
    }
  };

  }  // namespace adaptor
}
}  // namespace msgpack

// The library's own macro does the same, but is expanded for every struct in every file that sees
// it, which slows the build.
#define HARBOR_FIELDS(...)                                          \
  template <class Packer>                                           \
  void msgpack_pack(Packer& packer) const {                         \
    ::harbor::PackFields(packer __VA_OPT__(, ) __VA_ARGS__);        \
  }                                                                 \
  template <class Object = msgpack::object>                         \
  void msgpack_unpack(const std::type_identity_t<Object>& packed) { \
    ::harbor::UnpackFields(packed __VA_OPT__(, ) __VA_ARGS__);      \
  }                                                                 \
  static_assert(true)

namespace harbor {

// A field that the release before does not know. Those at a struct's end that are not set take no
// place, so the struct has that release's bytes. A stored one is set only once the level allows it.
template <class T>
struct Added : std::optional<T> {
  using std::optional<T>::optional;

  template <class Packer>
  void msgpack_pack(Packer& packer) const {
    packer.pack(static_cast<const std::optional<T>&>(*this));
  }
  void msgpack_unpack(const msgpack::object& packed) {
    packed.convert(static_cast<std::optional<T>&>(*this));
  }
};

template <class T>
constexpr bool kIsAdded = false;
template <class T>
constexpr bool kIsAdded<Added<T>> = true;

template <class Packer, class... Fields>
void PackFields(Packer& packer, const Fields&... fields) {
  packer.pack_array(sizeof...(fields));
  (packer.pack(fields), ...);
}

template <class Packer, class... Fields>
  requires(kIsAdded<Fields> || ...)
void PackFields(Packer& packer, const Fields&... fields) {
  uint32_t unset_at_end = 0;
  const auto count = [&]<class Field>(const Field& field) {
    if constexpr (kIsAdded<Field>) {
      if (!field.has_value()) return void(++unset_at_end);
    }
    unset_at_end = 0;
  };
  (count(fields), ...);
  const uint32_t packed = sizeof...(fields) - unset_at_end;
  packer.pack_array(packed);
  uint32_t next = 0;
  ((next++ < packed ? void(packer.pack(fields)) : void()), ...);
}

// Counts the structs that this thread has unpacked without knowing all their fields.
uint64_t& PartlyReadStructs();

template <class... Fields>
void UnpackFields(const msgpack::object& packed, Fields&... fields) {
  if (packed.type != msgpack::type::ARRAY) throw msgpack::type_error();
  const msgpack::object_array& found = packed.via.array;
  if (found.size > sizeof...(fields)) ++PartlyReadStructs();
  [[maybe_unused]] uint32_t next = 0;
  ((next < found.size ? void(found.ptr[next++].convert(fields)) : void()), ...);
}

// A message with no fields.
struct Empty {
  HARBOR_FIELDS();
};

void AppendPacked(Bytes& out, BytesView bytes);

template <class T>
void PackInto(Bytes& out, const T& value) {
  struct Appender {
    Bytes& out;
    void write(const char* data, size_t size) { AppendPacked(out, {data, size}); }
  } appender{out};
  msgpack::pack(appender, value);
}

template <class T>
Bytes Pack(const T& value) {
  Bytes out;
  PackInto(out, value);
  return out;
}

// The result points into `bytes`. Throws kCorrupt.
msgpack::object_handle ParsePacked(BytesView bytes);

// Throws kCorrupt.
template <class T>
T Unpack(BytesView bytes) {
  const msgpack::object_handle parsed = ParsePacked(bytes);
  try {
    T value{};
    parsed->convert(value);
    return value;
  } catch (const std::bad_cast&) {
    Fail(Fault::kCorrupt, "a record has a field of the wrong type");
  }
}

// For stored records. Throws kRefused, naming `what`, if there is an unknown field at any depth.
template <class T>
T UnpackWhole(std::string_view what, BytesView bytes) {
  const uint64_t before = PartlyReadStructs();
  T value = Unpack<T>(bytes);
  if (PartlyReadStructs() != before) {
    Fail(Fault::kRefused, "{} has fields that this build does not know; run a later one", what);
  }
  return value;
}

// For stored records: one version byte, then the record.
template <class T>
Bytes PackVersioned(uint8_t version, const T& value) {
  Bytes out(1, static_cast<char>(version));
  PackInto(out, value);
  return out;
}

// Throws kRefused, naming `what`, for any other version or an unknown field.
template <class T>
T UnpackVersioned(uint8_t version, std::string_view what, BytesView bytes) {
  if (bytes.empty()) Fail(Fault::kCorrupt, "{} is empty", what);
  const auto found = static_cast<uint8_t>(bytes[0]);
  if (found != version) {
    Fail(Fault::kRefused, "{} has format version {}; this build reads version {}", what, found,
         version);
  }
  return UnpackWhole<T>(what, bytes.substr(1));
}

}  // namespace harbor
