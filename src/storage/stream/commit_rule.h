#pragma once

#include "storage/stream/extent.h"

namespace harbor {

// When a stripe of an open extent counts as committed, and so what an heir may conclude from the
// holders that it hears. The writer and recovery both count by this. No I/O.
// testkit/model/takeover.pml checks the counts.
//
// After a power cut, a torn stripe looks like a committed one that a disk forgot, and only the
// holders that stay off could tell. A site must do without m of them. See journal/torn-stripes.md.
//
//   Extent                     How                 What it costs
//   Whole copies               A larger quorum     One more holder for each that may stay off
//   A coded landing stream's   A shorter code      Bytes, which it keeps for seconds
//   Any other coded one        Trailers            A second round of syncs
class CommitRule {
 public:
  // Of a new extent in a site with this code.
  static Code CodeFor(Code site, const CopyId& extent);
  static bool NeedsTrailers(Code site, Code of_extent) { return of_extent == site && site.k > 1; }

  CommitRule(Code site, const Extent& extent)
      : code_(extent.code),
        holders_(extent.holders.size()),
        trailers_(extent.trailers),
        lost_disks_(site.m) {}

  // How many holders may lack a committed stripe, and how many must have it.
  size_t slack() const { return std::min(holders_ - code_.width(), MostLate(code_)); }
  size_t quorum() const { return holders_ - slack(); }
  // The writer waits for so many. Stripe 0 then has to reach all, before anything names the extent.
  size_t NeededAt(uint64_t offset) const { return offset == 0 ? code_.width() : quorum(); }
  // Nothing relies on a stripe until so many are committed: itself, and its trailer if it has one.
  size_t stripes_per_commit() const { return trailers_ ? 2 : 1; }
  bool HasTrailerAt(uint64_t offset) const { return trailers_ && offset > 0; }

  // A stripe with so many blocks bears the loss of m more disks.
  size_t safe_blocks() const { return code_.k + lost_disks_; }
  // Whether a stripe was never committed, if so many fenced holders that have run ever since the
  // extent opened never took it.
  bool IsRuledOutByAbsence(size_t absent) const;
  // The same, if so many lack it or are evicted, and so many of those know the extent but have no
  // trace of the stripe. This holds only while at most m disks have lost data.
  bool IsRuledOutByLack(size_t lacking, size_t witnesses) const;

 private:
  Code code_;
  size_t holders_;
  bool trailers_;
  size_t lost_disks_;  // The site's m, though a landing stream's own code would bear more.
};

}  // namespace harbor
