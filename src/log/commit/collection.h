#pragma once

#include "log/commit/rounds.h"
// What passes between a log's owner and the owners of its landing streams, the landers.

#include "cluster/members/site/cluster.h"
#include "log/format/chunk.h"
#include "log/format/grant.h"

namespace harbor {

// A batch in a landing stream. Each commit of the stream is one record: a list of these.
struct Piece {
  LogId log{};
  GrantId grant;
  uint32_t raw_bytes = 0;  // Once decompressed.
  Chunk chunk;
  // The packed Term, if the chunk has the first entry of one that continues the grant's line. A log
  // gets to none of that term's entries but through this one, or through its sink.
  Added<Bytes> begins;
  // From level 4, where the log ended when it was sent, if the batch before was still under way.
  Added<Position> sent_at_end;
  HARBOR_FIELDS(log, grant, raw_bytes, chunk, begins, sent_at_end);
};

// A piece on its way into a stream. Whoever makes one vouches that its chunk can be read.
struct NewPiece {
  Piece piece;
  TermId term{};  // As its grant has it.
  bool has_effects = false;
  Position stored = 0;  // The stream may free the grant's pieces through here.
  HARBOR_FIELDS(piece, term, has_effects, stored);
};

struct Appended {
  std::vector<uint32_t> refused;  // Places in the request, in order. The others are confirmed.
  HARBOR_FIELDS(refused);
};

// Batches of one node's logs, under their own grants.
struct AppendPieces {
  static constexpr std::string_view kMethod = "landing.append";
  using Reply = Appended;

  LogId stream{};
  NodeId sender{};
  std::vector<NewPiece> batches;
  Round round;
  HARBOR_FIELDS(stream, sender, batches, round);
};

struct Collected {
  Epoch context{};  // The lander's epoch.
  bool open = false;
  std::vector<Chunk> chunks;  // In any order, and perhaps with gaps and repeats.
  bool is_void = false;       // The grant opens here no more, and is to be revoked.
  // Set while the stream's last stripe is on too few disks: the chunks in it. See UnsureKeys.
  std::optional<std::vector<Chunk>> unsure;
  bool writable = false;
  Mishaps mishaps;
  Added<std::vector<Bytes>> terms;  // That those chunks begin, as Piece has them.
  Added<Position> committed;        // See ProvedCommitted. A lander of 0.4.1 does not set it.
  HARBOR_FIELDS(context, open, chunks, is_void, unsure, writable, mishaps, terms, committed);

  void Add(const Piece& piece);
  // How far the log was committed when the last of the chunks was sent under an own grant.
  Position ProvedCommitted() const;
};

// Fetches what has landed under a grant, frees what the log has stored, and opens or closes the
// grant. A lander keeps that only in memory, so after a takeover every grant is closed.
struct Collect {
  static constexpr std::string_view kMethod = "landing.collect";
  using Reply = Collected;

  LogId stream{};
  LogId log{};
  // The owner's epoch, and a count of its requests. One that arrives after a later one changes
  // nothing.
  std::pair<Epoch, uint64_t> order;
  GrantId grant;  // Or the next one, if there is none. All earlier ones are finished.
  TermId term{};
  // Opens the grant if this is the lander's epoch. The owner has proved its ownership since it
  // heard of that epoch, so any successor's revocation will reach this lander or fence it.
  Epoch open_at{};
  bool close = false;
  bool linearizable = false;
  Position shown = 0;  // The owner has all through here.
  Position stored = 0;
  uint16_t remind_ms = 0;  // How soon it wants to hear of more.
  // All that the grant names. If one loses data, the grant is void. Empty stands for any.
  std::vector<LogId> streams;
  // The asker is an heir that serves only once it has stored the answer and ended the grant.
  bool stores_all = false;
  Epoch since{};  // As the own grant that an heir has found names it for this stream.
  HARBOR_FIELDS(stream, log, order, grant, term, open_at, close, linearizable, shown, stored,
                remind_ms, streams, stores_all, since);
};

// Asks a log's owner to collect.
struct Remind {
  static constexpr std::string_view kMethod = "landing.remind";
  using Reply = Empty;

  LogId log{};
  LogId stream{};
  HARBOR_FIELDS(log, stream);
};

// Has a lander confirm nothing more under the grants that rest on a log or a stream that has lost
// data, since entries before those that would land may be lost.
struct VoidGrants {
  static constexpr std::string_view kMethod = "landing.void";
  using Reply = Empty;

  LogId stream{};
  LogId lost{};
  HARBOR_FIELDS(stream, lost);
};

// Asks the stream's present owner, once. Gives up if it changes.
Task<Collected> CollectOnce(Cluster& cluster, Collect request);
// Asks until a lander answers. Throws kFenced.
Task<Collected> CollectUntilAnswered(Cluster& cluster, Collect request);
// The same, and reports each attempt that fails.
Task<Collected> CollectAndReport(Cluster& cluster, Collect request,
                                 std::function<void(const Error&)> on_failure);

// Removes from `pool`, and yields in order, the chunks that carry a log on from `last` with no gap.
// They may overlap it and each other.
std::vector<Chunk> TakeFollowing(std::vector<Chunk>& pool, Position last);

}  // namespace harbor
