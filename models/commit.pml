/*
 * Commit, abort and reclaim (src/metadata and src/archival).
 *
 * One block has three replicas. Two archivers each try to archive it, keeping different replicas.
 * One parity copy stands for the other 13 pieces of an attempt's stripe. Each atomic step on
 * `states` is one metadata transaction. A commit request may arrive arbitrarily late or never, nodes
 * lose unsynced files at any time, one node loses its disk, and the block's object may be deleted.
 *
 * Defining a BUG_ or REACH_ macro must make the check fail.
 */

#define REPLICA_COUNT 3
#define COPY_COUNT 5
#define KEPT(attempt) (attempt)
#define PARITY(attempt) (REPLICA_COUNT + (attempt))
#define NONE 255

mtype = { UNUSED, PENDING, LIVE, SPARE, DAMAGED, TOMBSTONED, OPEN, COMMITTED, ABORTED,
          ABSENT, UNSYNCED, SYNCED };

/* Metadata. Each copy is on a node of its own. */
mtype states[COPY_COUNT] = { LIVE, LIVE, LIVE, UNUSED, UNUSED };
mtype attempts[2] = UNUSED;
byte incarnations[COPY_COUNT];
byte stripe = NONE;
byte pin = NONE; /* The attempt that pins the block. */
bool is_deleted;

/* Disks. */
mtype files[COPY_COUNT] = { SYNCED, SYNCED, SYNCED, ABSENT, ABSENT };

typedef CommitRequest {
  bool is_sent;
  byte kept_incarnation;
  byte parity_incarnation
}
CommitRequest requests[2];

#define COUNT_REPLICAS(array, value) \
  ((array[0] == value) + (array[1] == value) + (array[2] == value))
#define IS_STRIPE_COMPLETE \
  (stripe != NONE && states[PARITY(stripe)] == LIVE && COUNT_REPLICAS(states, LIVE) >= 1)

#define IS_ERASED (COUNT_REPLICAS(states, TOMBSTONED) == REPLICA_COUNT && is_deleted)

inline erase_block_if(condition) {
  if
  :: is_deleted && stripe == NONE && (condition) ->
     states[0] = TOMBSTONED; states[1] = TOMBSTONED; states[2] = TOMBSTONED
  :: else
  fi
}

inline unpin_block(attempt) {
  pin = (pin == attempt -> NONE : pin);
#ifndef BUG_UNPIN_KEEPS_DELETED_BLOCK
  erase_block_if(pin == NONE)
#endif
}

inline abort_attempt(attempt) {
  if
  :: attempts[attempt] == OPEN ->
     attempts[attempt] = ABORTED;
     states[PARITY(attempt)] = TOMBSTONED;
     unpin_block(attempt)
  :: else
  fi
}

proctype Archiver(byte attempt) {
  atomic {
    stripe == NONE && !is_deleted;
    attempts[attempt] = OPEN;
    states[PARITY(attempt)] = PENDING;
    pin = attempt
  }
  files[PARITY(attempt)] = UNSYNCED;
#ifndef BUG_REPORT_BEFORE_SYNC
  atomic { files[PARITY(attempt)] == UNSYNCED -> files[PARITY(attempt)] = SYNCED }
#endif
  atomic {
    files[PARITY(attempt)] != ABSENT;
    requests[attempt].parity_incarnation = incarnations[PARITY(attempt)]
  }
  atomic {
    files[KEPT(attempt)] != ABSENT;
    requests[attempt].kept_incarnation = incarnations[KEPT(attempt)]
  }
  requests[attempt].is_sent = true;
#ifdef BUG_DELETE_BEFORE_COMMIT
  states[2] = TOMBSTONED;
#endif
#ifdef BUG_CLEAN_UP_AFTER_TIMEOUT
  attempts[attempt] != COMMITTED;
  states[PARITY(attempt)] = TOMBSTONED;
#endif
}

/* The archiver after a failure or timeout, or meta when a later epoch begins. */
proctype Abort(byte attempt) {
  atomic { attempts[attempt] != UNUSED -> abort_attempt(attempt) }
}

#ifdef BUG_COMMIT_AFTER_ABORT
#define IS_OPEN(attempt) true
#else
#define IS_OPEN(attempt) (attempts[attempt] == OPEN)
#endif
#ifdef BUG_SKIP_BLOCK_CHECK
#define CAN_KEEP_REPLICA(attempt) true
#else
#define CAN_KEEP_REPLICA(attempt) (stripe == NONE && states[KEPT(attempt)] == LIVE)
#endif
#ifdef BUG_SKIP_INCARNATION_CHECK
#define ARE_REPORTS_CURRENT(attempt) true
#else
#define ARE_REPORTS_CURRENT(attempt) \
  (requests[attempt].kept_incarnation == incarnations[KEPT(attempt)] && \
   requests[attempt].parity_incarnation == incarnations[PARITY(attempt)])
#endif

proctype Commit(byte attempt) {
  byte copy;
  atomic {
    requests[attempt].is_sent;
    if
    :: IS_OPEN(attempt) && CAN_KEEP_REPLICA(attempt) && ARE_REPORTS_CURRENT(attempt) ->
#ifdef REACH_COMMIT_AFTER_DELETE
       assert(!is_deleted);
#endif
       attempts[attempt] = COMMITTED;
       stripe = attempt;
       for (copy : 0 .. REPLICA_COUNT - 1) {
         states[copy] = (states[copy] == LIVE -> SPARE : states[copy])
       }
       states[KEPT(attempt)] = LIVE;
       states[PARITY(attempt)] = LIVE;
       unpin_block(attempt)
    :: else -> abort_attempt(attempt)
    fi
  }
}

/* A block in a stripe stays, since the stripe's other blocks need it to decode. */
proctype DeleteObject() {
  atomic {
    is_deleted = true;
#ifdef BUG_DELETE_IGNORES_PIN
    erase_block_if(true)
#else
    erase_block_if(pin == NONE)
#endif
  }
}

#ifdef BUG_RECLAIM_INCOMPLETE_STRIPE
#define MAY_RECLAIM true
#else
#define MAY_RECLAIM IS_STRIPE_COMPLETE
#endif

/* Reclaim, repair, the one delete path and the node's restarts, for one copy. */
proctype Maintain(byte copy) {
  bool has_restarted;
  do
  :: atomic {
       states[copy] == SPARE && MAY_RECLAIM ->
       assert(files[PARITY(stripe)] == SYNCED && COUNT_REPLICAS(states, LIVE) >= 1);
       states[copy] = TOMBSTONED
     }
  :: atomic { states[copy] == SPARE && COUNT_REPLICAS(states, LIVE) == 0 -> states[copy] = LIVE }
  :: atomic {
       states[copy] == TOMBSTONED && files[copy] != ABSENT ->
       assert(copy >= REPLICA_COUNT || stripe != NONE || IS_ERASED); /* Promise 1. */
       files[copy] = ABSENT
     }
  :: atomic { /* Power loss. */
       !has_restarted && copy >= REPLICA_COUNT ->
       has_restarted = true;
       incarnations[copy]++;
       files[copy] = (files[copy] == UNSYNCED -> ABSENT : files[copy])
     }
  od
}

/* The node restarts with an empty disk, and reconciles before it counts again. */
proctype LoseDisk() {
  byte copy;
  atomic {
    select(copy : 0 .. COPY_COUNT - 1);
    files[copy] = ABSENT;
    incarnations[copy]++;
    if
    :: states[copy] == LIVE || states[copy] == SPARE -> states[copy] = DAMAGED
    :: else
    fi
  }
}

proctype CheckInvariants() {
  byte copy;
  atomic {
    assert(!(attempts[0] == COMMITTED && attempts[1] == COMMITTED));
    /* Promise 2: a visible stripe keeps its pieces, and a live copy is on its disk. */
    assert(stripe == NONE || states[PARITY(stripe)] != TOMBSTONED);
    for (copy : 0 .. COPY_COUNT - 1) { assert(states[copy] != LIVE || files[copy] == SYNCED) }
    /* The block is readable or decodable. */
    assert(COUNT_REPLICAS(files, SYNCED) >= 1 ||
           (stripe == NONE -> IS_ERASED : files[PARITY(stripe)] == SYNCED));
    /* A deleted block outside a stripe stays exactly as long as it is pinned. */
    assert(!is_deleted || stripe != NONE || IS_ERASED == (pin == NONE));
#ifdef REACH_RECLAIMED
    assert(!(IS_STRIPE_COMPLETE && COUNT_REPLICAS(files, SYNCED) == 1));
#endif
  }
}

init {
  byte index;
  atomic {
    for (index : 0 .. 1) { run Archiver(index); run Commit(index); run Abort(index) }
    for (index : 0 .. COPY_COUNT - 1) { run Maintain(index) }
    run LoseDisk();
    run DeleteObject();
    run CheckInvariants()
  }
}
