/* The check of a watch in src/cluster/etcd/checked_feed.cc. Two streams report a history of
 * changes, each at its own pace, and a feed keeps only each key's latest. A damaged member may leave
 * a change out, or report any other. The first stream may move from that member to a sound one.
 *
 *   is_true     every record that is accepted is one that the sound members wrote
 *   is_whole    a key's last change is in the view once the view is through its revision
 *
 * Each of these weakenings must fail:
 *   SAME_MEMBER   both streams may be of the damaged member
 *   OLD_STREAM    what an earlier stream brought counts as the present member's word
 *   SUBSET        the second has only to bear out what the first reports
 *   FURTHEST      the view is through the revision of the stream that is ahead
 */

#define REVISIONS 4
#define KEYS 2
#define NONE KEYS  /* A revision that changes no watched key. */

/* A record is twice its revision, and one more if its value is false. */
#define Within(record) ((record) / 2 > since && (record) / 2 <= least -> (record) : 0)
#ifdef SUBSET
#define Agree(key) (Within(feeds[key]) == 0 || Within(feeds[key]) == Within(feeds[KEYS + key]))
#else
#define Agree(key) (Within(feeds[key]) == Within(feeds[KEYS + key]))
#endif

byte history[REVISIONS + 1], last[KEYS];
byte feeds[2 * KEYS], view[KEYS];
byte first_through, second_through, stream_start, since;
bool first_is_damaged, second_is_damaged;
bool is_true, is_whole;

inline hear(feed, through, is_damaged) {
  through++;
  if
  :: history[through] != NONE -> feeds[feed + history[through]] = 2 * through
  :: history[through] == NONE || is_damaged
  :: is_damaged -> feeds[feed] = 2 * through + 1
  :: is_damaged -> feeds[feed + 1] = 2 * through + 1
  fi
}

init {
  byte i, least;

  atomic {
    for (i : 1 .. REVISIONS) {
      if :: history[i] = 0; last[0] = i :: history[i] = 1; last[1] = i :: history[i] = NONE fi
    }
    if :: first_is_damaged = true :: skip fi;
    if :: second_is_damaged = true :: skip fi
  }
  do
  :: atomic { first_through < REVISIONS -> hear(0, first_through, first_is_damaged) }
  :: atomic { second_through < REVISIONS -> hear(KEYS, second_through, second_is_damaged) }
  :: atomic {
       first_is_damaged -> first_is_damaged = false;
#ifndef OLD_STREAM
       stream_start = first_through
#endif
     }
  :: atomic {
#ifdef SAME_MEMBER
       since >= stream_start ->
#else
       since >= stream_start && !(first_is_damaged && second_is_damaged) ->
#endif
       least = (first_through < second_through -> first_through : second_through);
       if
       :: Agree(0) && Agree(1) && Within(feeds[0]) + Within(feeds[1]) > 0 ->
          for (i : 0 .. KEYS - 1) {
            view[i] = (Within(feeds[i]) > 0 -> feeds[i] : view[i])
          }
#ifdef FURTHEST
          since = first_through + second_through - least;
#else
          since = least;
#endif
          for (i : 0 .. KEYS - 1) {
            is_true = view[i] == 0 || (view[i] % 2 == 0 && history[view[i] / 2] == i);
            assert(is_true);
            is_whole = last[i] > since || view[i] == 2 * last[i];
            assert(is_whole)
          }
       :: else
       fi
     }
  od
}
