/*
 * The move of a hash slot between two metadata groups, beside requests and the deletion of files.
 * See src/metadata/slot_moves.h and journal/moving-slots.md.
 *
 * The slot has one key. Its name, the object record, points to an extent, which stays in the group
 * that wrote it. Extent 1 exists in group 0; a PUT writes extent 2, and a DELETE removes the name.
 * Each d_step on a group is one transaction. A message may arrive at any later time, repeatedly or
 * never, which also covers movers that crash or run twice. The root's slot map is only a hint, so
 * clients here may call either group. One group may go back to any earlier state, unannounced. The
 * root's part, the freeze and the comparison of claims, is global state here.
 *
 * Defining a BUG_ or REACH_ macro must make the check fail.
 */

/* These variants fail only with a second move. */
#if defined(BUG_CONFIRM_BY_MOVE) || defined(BUG_SEND_ABORT_AFTER_RECOVERY) || \
  defined(BUG_UNFREEZE_DURING_MOVE) || defined(REACH_MOVE_BACK)
#define LAST_MOVE 2
#define LAST_BATCH 4
#endif
#ifndef LAST_MOVE
#define LAST_MOVE 1
#endif
#ifndef LAST_BATCH
#define LAST_BATCH 3 /* At most 5. */
#endif
#ifndef HAS_PUT
#define HAS_PUT 1
#endif
#ifndef ROLLBACKS
#define ROLLBACKS 1
#endif

#define BIT(index) (1 << (index))
#define CONTAINS(mask, subset) (((mask) & (subset)) == (subset))
#define NEW_EXTENT 2
#define NO_GROUP 2
#define COMMIT_BLOCKS_ENTRY 1 /* In `started`, beside the moves. */
/* Calls. A group records its answer to each. */
#define DELETE_CALL(index) (index)
#define PUT_CALL 2
#define PASSED_PUT_CALL 3
#define OPEN_CALL 4
#define DELETE_CALLS 3
#define PUT_CALLS 12

typedef Group {
  unsigned generation : 4; /* 0 unless it claims the slot. */
  bit is_superseded;
  unsigned name : 2;       /* An extent, or 0. */
  /* As the source. */
  unsigned move : 2;
  unsigned batch : 3;      /* The stored one. */
  unsigned given_generation : 4;
  bit is_dirty;            /* The name has changed since that batch. */
  bit precedes_recovery;
  unsigned started : 4;    /* Its starts and cancellations of moves: its history, for comparing marks. */
  /* As the destination. */
  unsigned import : 2;
  unsigned applied : 3;    /* The last batch of `import`. */
  unsigned completed : 7;  /* The last batches of moves. */
  unsigned finished : 4;   /* Moves that are complete or cancelled. */
  /* Requests. */
  unsigned executed : 4;
  unsigned redirected : 4;
  bit is_write_open;       /* The PUT's first write, or its second with a foreign extent. */
  bit has_aborted;         /* That second write. */
  /* Sets of extents. */
  unsigned live : 3;
  unsigned queued : 3;     /* In the outbox, */
  unsigned held : 3;       /* and held there until the stored batch is applied, */
  unsigned held_longer : 3 /* or its successor. */
};
Group groups[2];
Group saved;
Group unused; /* Resets `saved`, so that equal states merge. */;
byte saved_index = NO_GROUP;
byte rolled_back = NO_GROUP;

#define G groups[index]
#define PEER groups[1 - index]
#define IS_OWNER(group) (group.generation != 0 && !group.is_superseded)
#define IS_COPYING (G.move != 0 && G.given_generation == 0)

/* Messages. */
typedef Batch {
  bit source;
  unsigned move : 2;
  unsigned previous : 3;
  bit follows_recovery;
  bit has_name;
  unsigned name : 2;
  unsigned generation : 4; /* Only in the last one. */
  bit is_applied
};
Batch batches[LAST_BATCH + 1];
byte batch_count;
byte move_count;
byte sent;             /* Calls. */
byte releases;         /* Extents. */

/* The root and the nodes. */
bit is_frozen;
bit has_recovered;
byte witnessed[2]; /* The entries of `started` that a mark covers. */
byte extent_owner = NO_GROUP;
byte destroyed;

/* For the checks. */
byte value = 1;
byte replaced; /* Extents that a request replaced or aborted before the rollback, or in the other group. */
byte executed;

#define OWNER_OF(extent) (extent == NEW_EXTENT -> extent_owner : 0)
/* Otherwise the next comparison of marks begins a recovery. */
#define MATCHES_MARKS CONTAINS(G.started, witnessed[index])
#define MAY_DELETE (MATCHES_MARKS && !is_frozen)
#ifdef BUG_END_QUARANTINE_DURING_MOVE
#define MAY_END_QUARANTINE true
#else
#define MAY_END_QUARANTINE (G.move == 0)
#endif
#define HAS_COMMITTED ((G.executed & BIT(PUT_CALL)) || (G.started & COMMIT_BLOCKS_ENTRY))

inline release_extent(extent) {
  if
#ifndef BUG_RELEASE_DURING_MOVE
  :: IS_COPYING -> G.held_longer = G.held_longer | BIT(extent)
#endif
  :: else ->
     if
     :: OWNER_OF(extent) == index -> G.live = G.live & ~BIT(extent)
     :: else -> G.queued = G.queued | BIT(extent)
     fi
  fi
}

inline execute_call(call, new_name) {
  assert(rolled_back != NO_GROUP || !(executed & (new_name == 0 -> DELETE_CALLS : PUT_CALLS)));
  executed = executed | BIT(call);
  G.executed = G.executed | BIT(call);
  value = new_name;
  if
  :: G.name != 0 ->
     replaced = replaced | (rolled_back == index || G.name == new_name -> 0 : BIT(G.name));
     release_extent(G.name)
  :: else
  fi;
  G.name = new_name;
#ifndef BUG_FORGET_CHANGED_NAME
  G.is_dirty = IS_COPYING
#endif
}

inline store_batch(next_generation) {
  batch_count++;
  batches[batch_count].source = index; batches[batch_count].move = G.move;
  batches[batch_count].previous = G.batch; batches[batch_count].generation = next_generation;
  batches[batch_count].has_name = G.is_dirty; batches[batch_count].follows_recovery = has_recovered;
  batches[batch_count].name = (G.is_dirty -> G.name : 0);
  G.batch = batch_count; G.is_dirty = 0;
  G.queued = G.queued | G.held; G.held = G.held_longer; G.held_longer = 0
}

inline end_move() {
  G.queued = G.queued | G.held | G.held_longer; G.held = 0; G.held_longer = 0;
  G.move = 0; G.batch = 0; G.given_generation = 0; G.is_dirty = 0; G.precedes_recovery = 0
}

inline note_lost_handover() {
#ifndef BUG_KEEP_STALE_RELEASES
  G.queued = 0; G.held = 0; G.held_longer = 0;
#endif
  G.is_superseded = 1
}

inline cancel_import(group) {
  group.finished = group.finished | (group.import -> BIT(group.import) : 0);
  group.name = (group.import -> 0 : group.name); group.import = 0; group.applied = 0
}

inline drop_aborted_extent(group) {
  if
#ifndef BUG_SEND_ABORT_AFTER_RECOVERY
  :: group.has_aborted ->
     group.queued = group.queued & ~BIT(NEW_EXTENT); group.held = group.held & ~BIT(NEW_EXTENT);
     group.held_longer = group.held_longer & ~BIT(NEW_EXTENT)
#endif
  :: else
  fi
}

inline begin_recovery() {
  drop_aborted_extent(groups[0]); drop_aborted_extent(groups[1]);
  cancel_import(groups[0]); cancel_import(groups[1]);
  is_frozen = 1; has_recovered = 1;
  witnessed[0] = groups[0].started; witnessed[1] = groups[1].started;
  groups[0].precedes_recovery = (groups[0].move != 0);
  groups[1].precedes_recovery = (groups[1].move != 0)
}

inline copy_group(from, to) {
  to.generation = from.generation; to.is_superseded = from.is_superseded; to.name = from.name;
  to.move = from.move; to.batch = from.batch; to.given_generation = from.given_generation;
  to.is_dirty = from.is_dirty; to.precedes_recovery = from.precedes_recovery;
  to.started = from.started; to.import = from.import; to.applied = from.applied;
  to.completed = from.completed; to.finished = from.finished; to.executed = from.executed;
  to.redirected = from.redirected; to.is_write_open = from.is_write_open; to.live = from.live;
  to.has_aborted = from.has_aborted; to.queued = from.queued;
  to.held = from.held; to.held_longer = from.held_longer
}

/* The destination's last batch of the source's move, if that is complete. */
#define HAS_COMPLETED(id) (id <= batch_count && (PEER.completed & BIT(id)) && batches[id].move == G.move)
#define IS_MOVE_COMPLETE (HAS_COMPLETED(1) || HAS_COMPLETED(2) || HAS_COMPLETED(3) || \
  HAS_COMPLETED(LAST_BATCH - 1) || HAS_COMPLETED(LAST_BATCH))
#ifdef BUG_CONFIRM_BY_MOVE
#define IS_BATCH_APPLIED (PEER.import == G.move || IS_MOVE_COMPLETE)
#else
#define IS_BATCH_APPLIED batches[G.batch].is_applied
#endif
#define MAY_CONTINUE (IS_COPYING && IS_OWNER(G) && !G.precedes_recovery && batch_count < LAST_BATCH)
#ifdef BUG_APPLY_BATCH_OUT_OF_ORDER
#define FOLLOWS_APPLIED_BATCH(id) true
#else
#define FOLLOWS_APPLIED_BATCH(id) (batches[id].previous == G.applied)
#endif
#ifdef BUG_IMPORT_ACROSS_RECOVERY
#define IS_RECENT(id) (!is_frozen)
#else
#define IS_RECENT(id) (!is_frozen && batches[id].follows_recovery == has_recovered)
#endif
#define IS_NEXT_BATCH(id) (id <= batch_count && batches[id].source != index && IS_RECENT(id) && \
  !(G.finished & BIT(batches[id].move)) && FOLLOWS_APPLIED_BATCH(id) && \
  (G.import == batches[id].move || (G.import == 0 && G.generation == 0 && G.move == 0)))
#ifdef BUG_FORGET_REDIRECT
#define IS_UNANSWERED(call) ((sent & BIT(call)) && !(G.executed & BIT(call)))
#else
#define IS_UNANSWERED(call) ((sent & BIT(call)) && !((G.executed | G.redirected) & BIT(call)))
#endif
#define OWN_PUT_CALL (index == extent_owner -> PUT_CALL : PASSED_PUT_CALL)
/* A rollback that forgets an answer lets a late duplicate run, as in a single group. Left out. */
#define IS_PUT_ABANDONED (rolled_back == index && index == extent_owner && (sent & BIT(OPEN_CALL)))
#ifdef BUG_PASS_WRITE_AFTER_RECOVERY
#define MAY_PASS_WRITE (!G.given_generation)
#elif defined(BUG_PASS_WRITE_BEFORE_COMPLETION)
#define MAY_PASS_WRITE (!has_recovered)
#else
#define MAY_PASS_WRITE (!G.given_generation && !has_recovered)
#endif
#ifdef BUG_PUBLISH_FOREIGN_EXTENT_AFTER_RECOVERY
#define MAY_PUBLISH true
#else
#define MAY_PUBLISH (index == extent_owner || !has_recovered)
#endif
#define IS_OUTRANKED (G.generation != 0 && PEER.generation > G.generation)

proctype Member(bit index) {
  byte id;
  do
  /* The source. */
  :: d_step { IS_OWNER(G) && G.move == 0 && !is_frozen && move_count < LAST_MOVE &&
              batch_count < LAST_BATCH ->
       move_count++; G.move = move_count; G.started = G.started | BIT(G.move); G.is_dirty = 1;
       store_batch(0) }
  :: d_step { IS_COPYING && MATCHES_MARKS && witnessed[index] != G.started -> witnessed[index] = G.started }
  :: d_step { MAY_CONTINUE && IS_BATCH_APPLIED && (G.is_dirty || G.held) -> store_batch(0) }
  /* The handover. */
#ifdef BUG_HAND_OVER_WITHOUT_WITNESS
  :: d_step { MAY_CONTINUE && IS_BATCH_APPLIED ->
#else
  :: d_step { MAY_CONTINUE && IS_BATCH_APPLIED && (witnessed[index] & BIT(G.move)) ->
#endif
       store_batch(2 * batch_count); G.given_generation = G.generation; G.generation = 0 }
  /* The names are purged without releasing their extents. */
  :: d_step { G.given_generation && (PEER.completed & BIT(G.batch)) -> G.name = 0; end_move() }
  /* The destination promises that it has not served the slot, and never will. */
#ifdef BUG_CANCEL_WITHOUT_DESTINATION
  :: d_step { G.move ->
#else
  :: d_step { G.move && !IS_MOVE_COMPLETE && MATCHES_MARKS && CONTAINS(PEER.started, witnessed[1 - index]) ->
       if
       :: PEER.import == G.move -> cancel_import(PEER)
       :: else -> PEER.finished = PEER.finished | BIT(G.move)
       fi;
#ifndef BUG_PROMISE_WITHOUT_WITNESS
       PEER.started = PEER.started | BIT(G.move);
       witnessed[1 - index] = witnessed[1 - index] | BIT(G.move);
#endif
#endif
       /* It outranks the last batch, which may yet reach a destination that was rolled back. */
       G.generation = (G.given_generation -> batches[G.batch].generation + 1 : G.generation);
       end_move() }
  /* It has completed the move with a batch that this group has lost. */
  :: d_step { G.move && IS_MOVE_COMPLETE && !(PEER.completed & BIT(G.batch)) ->
       if
       :: !G.precedes_recovery -> begin_recovery()
       :: else -> G.generation = G.generation | G.given_generation; note_lost_handover(); end_move()
       fi }

  /* The destination. */
  :: atomic { batch_count > 0 ->
       select(id : 1 .. LAST_BATCH);
       if
       :: IS_NEXT_BATCH(id) ->
          batches[id].is_applied = 1;
          G.name = (batches[id].has_name -> batches[id].name : G.name);
          if
          :: batches[id].generation ->
             G.generation = batches[id].generation; G.completed = G.completed | BIT(id);
             G.finished = G.finished | BIT(batches[id].move); G.import = 0; G.applied = 0
          :: else -> G.import = batches[id].move; G.applied = id
          fi
       :: else
       fi;
       id = 0 }

  /* A change goes to the other group only after OBJECT_MOVED. */
  :: d_step { !(sent & DELETE_CALLS) || (PEER.redirected & BIT(DELETE_CALL(1 - index))) ->
       sent = sent | BIT(DELETE_CALL(index)) }
  :: d_step { IS_UNANSWERED(DELETE_CALL(index)) ->
       if
       :: IS_OWNER(G) -> execute_call(DELETE_CALL(index), 0)
       :: else -> G.redirected = G.redirected | BIT(DELETE_CALL(index))
       fi }
  :: d_step { HAS_PUT && IS_OWNER(G) && extent_owner == NO_GROUP ->
       extent_owner = index; G.is_write_open = 1; sent = sent | BIT(PUT_CALL) }
  :: d_step { G.is_write_open && IS_UNANSWERED(OWN_PUT_CALL) && !IS_PUT_ABANDONED && MAY_PUBLISH &&
              !(destroyed & BIT(NEW_EXTENT)) ->
       if
       :: IS_OWNER(G) ->
          G.is_write_open = 0; G.live = G.live | (index == extent_owner -> BIT(NEW_EXTENT) : 0);
          execute_call(OWN_PUT_CALL, NEW_EXTENT)
       :: else -> G.redirected = G.redirected | BIT(OWN_PUT_CALL)
       fi }
  /* The three steps of CommitBlocksRequest; the last is above. */
  :: d_step { (PEER.redirected & BIT(PUT_CALL)) && !(sent & BIT(OPEN_CALL)) ->
       sent = sent | BIT(OPEN_CALL); G.is_write_open = 1 }
  :: d_step { index == extent_owner && G.is_write_open && (sent & BIT(OPEN_CALL)) && MAY_PASS_WRITE &&
              !(destroyed & BIT(NEW_EXTENT)) ->
       G.is_write_open = 0; G.live = G.live | BIT(NEW_EXTENT); sent = sent | BIT(PASSED_PUT_CALL);
       G.started = G.started | COMMIT_BLOCKS_ENTRY;
       witnessed[index] = witnessed[index] | COMMIT_BLOCKS_ENTRY }
  /* An abort or an expiry. */
  :: d_step { G.is_write_open ->
       G.is_write_open = 0;
       if
       :: index != extent_owner && !has_recovered ->
          replaced = replaced | (rolled_back == NO_GROUP -> BIT(NEW_EXTENT) : 0);
          G.has_aborted = 1; release_extent(NEW_EXTENT)
       :: else
       fi }

  /* The outbox. */
#ifdef BUG_SEND_RELEASE_WITHOUT_WITNESS
  :: d_step { G.queued -> releases = releases | G.queued; G.queued = 0 }
#else
  :: d_step { G.queued && MAY_DELETE -> releases = releases | G.queued; G.queued = 0 }
#endif
  :: d_step { G.live & releases -> G.live = G.live & ~releases }

  /* Nodes delete a file after a tombstone, or after the quarantine of a file without a record. */
  :: d_step { index == 0 && !(G.live & BIT(1)) && MAY_DELETE -> destroyed = destroyed | BIT(1) }
  :: d_step { index == extent_owner && !(G.live & BIT(NEW_EXTENT)) && !G.is_write_open && MAY_DELETE &&
              (HAS_COMMITTED || MAY_END_QUARANTINE) -> destroyed = destroyed | BIT(NEW_EXTENT) }

#if ROLLBACKS
  :: d_step { saved_index == NO_GROUP && rolled_back == NO_GROUP -> saved_index = index; copy_group(G, saved) }
  :: d_step { saved_index == index -> copy_group(saved, G); rolled_back = index; saved_index = NO_GROUP;
       copy_group(unused, saved) }
  /* A mark reveals the rollback, or it was a restore. */
  :: d_step { rolled_back == index && !has_recovered -> begin_recovery() }
  :: d_step { IS_OUTRANKED && !G.is_superseded ->
       note_lost_handover();
       if
       :: !is_frozen -> begin_recovery()
       :: else
       fi }
  :: d_step { G.is_superseded && !is_frozen && G.move == 0 && MATCHES_MARKS ->
       G.is_superseded = 0; G.generation = 0; G.name = 0 }
#endif
  od
}

#define LACKS_BLOCK(index) (IS_OWNER(groups[index]) && groups[index].name != 0 && \
  !(groups[OWNER_OF(groups[index].name)].live & BIT(groups[index].name)))

#ifdef BUG_UNFREEZE_WITHOUT_MOVED_NAMES
#define HAS_ALL_BLOCKS true
#else
#define HAS_ALL_BLOCKS (!LACKS_BLOCK(0) && !LACKS_BLOCK(1))
#endif
#ifdef BUG_UNFREEZE_DURING_MOVE
#define HAS_NO_MOVE true
#else
#define HAS_NO_MOVE (groups[0].move == 0 && groups[1].move == 0)
#endif

active proctype Fsck() {
  do
  :: d_step { is_frozen && IS_OWNER(groups[0]) != IS_OWNER(groups[1]) && HAS_ALL_BLOCKS && HAS_NO_MOVE ->
       is_frozen = 0 }
  od
}

#define NEEDS_DESTROYED_FILE(index) (rolled_back != index && IS_OWNER(groups[index]) && \
  (destroyed & ~(rolled_back == NO_GROUP -> 0 : replaced) & BIT(groups[index].name)))
#define IS_STALE(index) (IS_OWNER(groups[index]) && groups[index].name != value)
#define KNOWN_EXTENTS(index) (groups[index].held | groups[index].held_longer | groups[index].queued | \
  (groups[index].generation || groups[index].given_generation -> BIT(groups[index].name) : 0) | \
  (groups[index].is_write_open -> BIT(NEW_EXTENT) : 0))

active proctype Monitor() {
  atomic {
    groups[0].generation = 1; groups[0].name = 1; groups[0].live = BIT(1);
    run Member(0); run Member(1)
  }
  if
  /* No group causes the loss of a file that the other one needs. */
  :: d_step { NEEDS_DESTROYED_FILE(0) || NEEDS_DESTROYED_FILE(1) -> assert(false) }
  /* Without a rollback: one owner or a handover, linearizable reads, and no extent leaks. */
  :: d_step { rolled_back == NO_GROUP && (IS_STALE(0) || IS_STALE(1)) -> assert(false) }
  :: d_step { rolled_back == NO_GROUP && IS_OWNER(groups[0]) && IS_OWNER(groups[1]) -> assert(false) }
  :: d_step { rolled_back == NO_GROUP && !IS_OWNER(groups[0]) && !IS_OWNER(groups[1]) &&
              !groups[0].given_generation && !groups[1].given_generation -> assert(false) }
  :: d_step { rolled_back == NO_GROUP && (is_frozen ||
              !CONTAINS(KNOWN_EXTENTS(0) | KNOWN_EXTENTS(1) | releases, groups[0].live | groups[1].live)) ->
       assert(false) }
#ifdef REACH_MOVE_BACK
  :: d_step { groups[0].completed && groups[0].name == NEW_EXTENT -> assert(false) }
#endif
#ifdef REACH_FOREIGN_DELETE
  :: d_step { (releases & destroyed) && rolled_back == NO_GROUP -> assert(false) }
#endif
#ifdef REACH_PASSED_WRITE
  :: d_step { (executed & BIT(PASSED_PUT_CALL)) && rolled_back == NO_GROUP -> assert(false) }
#endif
#ifdef REACH_UNFREEZE_AFTER_TWO_OWNERS
  :: d_step { has_recovered && !is_frozen && groups[0].is_superseded -> assert(false) }
#endif
  fi
}
