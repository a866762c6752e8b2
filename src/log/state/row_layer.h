#pragma once

#include "log/state/engine.h"

namespace harbor {

// Changes to rows, held in memory, that hide the rows of a snapshot beneath them.
class RowLayer {
 public:
  // A row's new value, or nothing if it was deleted.
  using Value = std::optional<BytesView>;

  // Walks the rows that were put or deleted one by one, in order.
  class Cursor {
   public:
    virtual ~Cursor() = default;
    virtual bool valid() const = 0;
    virtual BytesView key() const = 0;
    virtual Value value() const = 0;
    virtual void Next() = 0;
  };

  virtual ~RowLayer() = default;

  // Nothing, unless this row was put or deleted by itself.
  virtual std::optional<Value> Find(BytesView row_key) const = 0;
  // Covers at least [from, to). An empty `to` has no end.
  virtual std::unique_ptr<Cursor> Seek(BytesView from, BytesView to) const = 0;
  // The same from the highest row down, for a `to` that is not empty.
  virtual std::unique_ptr<Cursor> SeekBack(BytesView from, BytesView to) const = 0;
  // The deleted prefix that hides this row of the snapshot beneath, if there is one.
  virtual std::optional<BytesView> DeletedPrefixOf(BytesView row_key) const = 0;
  // What is to be applied to the row that Find gives, or else to the one beneath. See
  // log/state/patch.h. Empty for most rows.
  virtual Bytes PatchOf(BytesView row_key) const = 0;

  // As Snapshot's Get, Walk and WalkBack, of `base` with these changes.
  std::optional<Bytes> GetOver(const Snapshot& base, BytesView row_key) const;
  void ScanOver(const Snapshot& base, BytesView from, BytesView to, const RowVisitor& visit,
                const GapVisitor& gap = nullptr) const;
  void ScanBackOver(const Snapshot& base, BytesView from, BytesView to, const RowVisitor& visit,
                    const GapVisitor& gap) const;
};

// `base` with the changes in `layer`, which must stay as they are.
std::shared_ptr<const Snapshot> Layered(std::shared_ptr<const Snapshot> base,
                                        std::shared_ptr<const RowLayer> layer, Applied applied);

// No rows, at position 0.
std::shared_ptr<const Snapshot> EmptySnapshot();

}  // namespace harbor
