#pragma once

#include "front/rdb/dump.h"
#include "log/collections/consumer_group.h"
#include "testkit/fakes/sample_keys.h"

namespace harbor::rdb {

// Yields whether RESTORE would take this body. Stops the process if the key is then not whole, or
// does not survive another dump.
inline bool RestoresSoundly(BytesView body) {
  KeysInMemory log;
  try {
    log.Store(ParseBody("a", body));
  } catch (const Error& error) {
    HARBOR_CHECK(error.fault() == Fault::kCorrupt || error.fault() == Fault::kInvalid);
    return false;
  }
  const KeyDigest digest = DigestOf(log.data, "a");
  HARBOR_CHECK(digest.elements == log.data.Get("a").field_count);
  const Bytes dump = Dump(log.data, "a").value_or("");
  log.Store(ParseBody("b", BodyOf(dump).value_or("")));
  HARBOR_CHECK(DigestOf(log.data, "b") == digest && Dump(log.data, "b") == dump);
  if (digest.type != KeyType::kStream) return true;

  MessageStream stream(log.data, "a", log.data.Get("a"));
  ConsumerGroup::VisitAll(stream, [](const ConsumerGroup& group) {
    GroupState left = group.state();
    group.VisitConsumers([&](BytesView name, ConsumerState consumer) {
      --left.consumers;
      left.pending -= consumer.pending;
      group.VisitPending(name, {}, [&](MessageId, const Delivery& delivery) {
        --consumer.pending;
        return delivery.consumer == name;
      });
      HARBOR_CHECK(consumer.pending == 0);
    });
    HARBOR_CHECK(left.consumers == 0 && left.pending == 0);
  });
  return true;
}

}  // namespace harbor::rdb
