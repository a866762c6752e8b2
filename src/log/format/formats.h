#pragma once

// The payloads of log stripes, and the pointer in etcd. See docs/internals/formats.md.

#include "log/format/chunk.h"
#include "log/format/directory_state.h"
#include "storage/stream/extent_reader.h"

namespace harbor {

// A stripe of a log extent. Stripe 0 is empty: it opens the extent on its holders.
struct LogStripe {
  // How the extent before this one ended. Overrides whatever its tail holds.
  struct Predecessor {
    Segment segment;
    uint64_t length = 0;
    uint64_t payload_bytes = 0;
    uint64_t stripes = 0;
    uint64_t whole = 0;  // The set of its holders that had synced all of that.
    HARBOR_FIELDS(segment, length, payload_bytes, stripes, whole);
  };

  std::vector<Chunk> chunks;
  std::optional<Predecessor> predecessor;
  uint64_t whole = 0;  // The set of holders that had synced every committed stripe before this one.
  HARBOR_FIELDS(chunks, predecessor, whole);
};

struct Pointer {
  struct End {
    uint64_t length = 0;
    // The last stripe may be on only k holders, so a small one is kept here too.
    uint64_t last_offset = 0;
    std::optional<Bytes> last_payload;
    bool may_lose_last = false;  // That stripe may be torn, and is too large to keep here.
    // In place of that payload, if the last stripe overlaps others: all of them, from that offset.
    Added<std::vector<Stripe>> overlapping;

    // Those that are kept here, in either form.
    std::vector<Stripe> Stripes() const;
    HARBOR_FIELDS(length, last_offset, last_payload, may_lose_last, overlapping);
  };
  // Where a takeover below full width, or an owner that stopped or rests, found the extents to
  // end. Later takeovers obey it. Nothing more is ever committed under this directory.
  struct Ends {
    End directory;
    End open;
    End spare;
    // The owner that stopped had stored all that it showed, so no heir needs its own grant. Below
    // full width it cannot take that out of the directory.
    bool grant_is_spent = false;
    // Otherwise, all that it showed beyond its own extents. So no heir waits for its streams.
    Added<std::vector<Chunk>> landed;
    // In an encrypted cluster those are here instead, as a stripe's payload. See landed_ends.h.
    Added<Bytes> sealed_landed;
    HARBOR_FIELDS(directory, open, spare, grant_is_spent, landed, sealed_landed);
  };
  // Why the log may have come further than the directory shows. It stays closed until `harbor
  // recover` finds the rest, or an operator gives that up.
  struct Doubt {
    std::string reason;
    bool etcd_is_old = false;       // Then nothing is lost, and only `recover` will do.
    std::optional<CopyId> witness;  // A copy of another history, which `recover` turns to.
    bool has_turned = false;        // So that the witness is of the history that ran on meanwhile.
    HARBOR_FIELDS(reason, etcd_is_old, witness, has_turned);
  };

  Extent directory;  // With a doubt, it has no holders if none is known.
  std::optional<Ends> ends;
  Position committed = 0;  // The log may never be found to end before this.
  std::optional<Doubt> doubt;
  // Of a landing stream that was taken over for reads, which writes no directory. So whatever one
  // lander has told an heir of these, every later one tells too.
  Mishaps mishaps;
  // Later directories of a landing stream that are no witnesses, since no log has relied on them.
  // See cli/operate/returned_disks.h.
  Added<std::vector<CopyId>> passed_over;
  HARBOR_FIELDS(directory, ends, committed, doubt, mishaps, passed_over);
};

constexpr uint8_t kStripeFormatVersion = 1;

template <class T>
StoredPayload PackStripe(const StripeKeys& keys, const T& payload) {
  return keys.Wrap(PackVersioned(kStripeFormatVersion, payload));
}

template <class T>
T UnpackStripe(const StripeKeys& keys, const Stripe& stripe) {
  if (stripe.IsTrailer()) return {};
  Bytes buffer;
  return UnpackVersioned<T>(kStripeFormatVersion, "a log or directory stripe",
                            keys.Unwrap(stripe.payload, buffer));
}

// Makes `segment` cover the next chunk too.
void Extend(Segment& segment, const Chunk& chunk);
// A segment with no entries yet, after `end`.
Segment SegmentAfter(const CopyId& extent, Applied end);

}  // namespace harbor
