/*
 * The move of a hash slot between two metadata groups, beside requests, listings and the deletion
 * of files. It is a design (journal/metadata-groups.md) that the product does not implement yet.
 *
 * The slot has one key. Its name, the object record, points to an extent, which stays in the group
 * that wrote it. Extent 1 exists in group 0; a PUT writes extent 2, and a DELETE removes the name.
 * Each d_step on a group is one transaction. A message may arrive at any later time, repeatedly or
 * never, which also covers movers that crash or run twice. The root's slot map is only a hint, so
 * clients here may call either group. One group may go back to any earlier state, unannounced.
 *
 * Defining a BUG_ or REACH_ macro must make the check fail.
 */

#ifndef LAST_EPOCH
#define LAST_EPOCH 2 /* Each attempt at a move takes an epoch. */
#endif
#ifndef LAST_BATCH
#define LAST_BATCH 2
#endif
#ifndef HAS_PUT
#define HAS_PUT 1
#endif
#ifndef ROLLBACKS
#define ROLLBACKS 1
#endif

#define BIT(index) (1 << (index))
#define CONTAINS(mask, subset) (((mask) & (subset)) == (subset))
#define PUT 0
#define DELETE 1
#define NEW_EXTENT 2

mtype = { ABSENT, INCOMING, OWNED, OUTGOING, FENCED, CANCELLING, GIVEN };

typedef Group {
  mtype slot = ABSENT;
  unsigned epoch : 3;
  unsigned owned_epoch : 3; /* That in which it last became the owner. */
  unsigned tenure : 3;      /* The final batch of that move. Requests name it. */
  unsigned name : 2;        /* An extent, or 0. */
  unsigned batch : 3;       /* The random ID of the last batch that it cut or applied. */
  bit is_dirty;             /* The name has changed since the last batch. */
  bit is_confirmed;         /* The destination has applied the last batch. */
  unsigned started : 5;     /* The IDs of its moves: its history, for comparing marks. */
  unsigned executed : 2;    /* Requests. */
  unsigned pending : 3;     /* These four are sets of extents. Of open writes. */
  unsigned live : 3;
  unsigned held : 3;        /* Releases that wait for the end of the move. */
  unsigned queued : 3;      /* Releases for the other group. */
  bit has_committed;        /* The PUT's extent. */
};
Group groups[2];
Group saved;
Group unused; /* Resets `saved`, so that equal states merge. */;
byte saved_index = 2;
byte rolled_back = 2; /* The group's index. */

#define G groups[index]
#define PEER groups[1 - index]
#define IS_WRITABLE(group) (group.slot == OWNED || group.slot == OUTGOING || group.slot == CANCELLING)
#define IS_OWNER(group) (IS_WRITABLE(group) || group.slot == FENCED)

/* Messages. */
typedef Batch {
  bit source;
  unsigned epoch : 3;
  unsigned previous : 3;
  unsigned name : 2;
  bit covers_commit; /* The source's mark of the destination includes the commit of the PUT's extent. */
  bit is_applied
};
Batch batches[LAST_BATCH + 1];
byte batch_count;
byte handovers;        /* The final batches that a redirect has named. */
byte tenures[2];       /* By request: those that it was sent to. */
byte current_tenure[2];
byte releases;         /* Extents. */
bit is_forwarded;      /* The PUT's name may be on its way to the owner. */

/* Nodes. */
byte move_count;
byte witnessed[2];     /* The moves whose first entry a node's history mark covers. */
byte extent_owner = 2; /* Of the PUT's extent. */
byte destroyed;

/* For the checks. */
byte value = 1;
byte executed;
byte replaced; /* Extents that a request replaced before the rollback, or in the other group. */

#define OWNER_OF(extent) (extent == NEW_EXTENT -> extent_owner : 0)
/* Otherwise the first contact with a node freezes the group's deletes. */
#define MATCHES_NODES CONTAINS(G.started, witnessed[index])
#ifdef BUG_PEER_KEEPS_NO_MARK
#define MATCHES_PEER true
#else
#define MATCHES_PEER (G.has_committed || !(PEER.executed & BIT(PUT)))
#endif

inline release_extents(extents) {
  for (extent : 1 .. 2) {
    if
    :: (extents & BIT(extent)) && OWNER_OF(extent) == index -> G.live = G.live & ~BIT(extent)
    :: (extents & BIT(extent)) && OWNER_OF(extent) != index -> G.queued = G.queued | BIT(extent)
    :: else
    fi
  }
  extent = 0
}

inline execute_request(request) {
  assert(!(executed & BIT(request)) || rolled_back != 2);
  executed = executed | BIT(request);
  G.executed = G.executed | BIT(request);
  value = (request == PUT -> NEW_EXTENT : 0);
  if
  :: G.name != 0 && G.name != value ->
     replaced = replaced | (rolled_back == index -> 0 : BIT(G.name));
#ifdef BUG_RELEASE_DURING_MOVE
     release_extents(BIT(G.name))
#else
     if
     :: G.slot == OWNED -> release_extents(BIT(G.name))
     :: else -> G.held = G.held | BIT(G.name)
     fi
#endif
  :: else
  fi;
  G.name = value;
#ifndef BUG_FORGET_DIRTY_KEY
  G.is_dirty = (G.slot != OWNED)
#endif
}

inline copy_group(from, to) {
  to.slot = from.slot; to.epoch = from.epoch; to.tenure = from.tenure; to.name = from.name;
  to.owned_epoch = from.owned_epoch;
  to.batch = from.batch; to.is_dirty = from.is_dirty; to.is_confirmed = from.is_confirmed;
  to.started = from.started; to.executed = from.executed; to.pending = from.pending;
  to.live = from.live; to.held = from.held; to.queued = from.queued;
  to.has_committed = from.has_committed
}

inline end_move(state) {
  release_extents(G.held);
  G.slot = state; G.held = 0; G.batch = (state == GIVEN -> G.batch : 0); G.is_dirty = 0; G.is_confirmed = 0
}

#define LATEST_MOVE_IS_WITNESSED (witnessed[index] == G.started)
#ifdef BUG_RETRY_IN_ANY_TENURE
#define IS_ADDRESSED(request) (tenures[request] != 0)
#else
#define IS_ADDRESSED(request) (tenures[request] & BIT(G.tenure))
#endif
#define CAN_EXECUTE(request) (IS_WRITABLE(G) && IS_ADDRESSED(request) && !(G.executed & BIT(request)))
/* The answer "moved, and not executed here", after which alone a request goes to the next owner. */
#define IS_REDIRECTED(request) (tenures[request] != 0 && G.slot == GIVEN && \
  current_tenure[request] == G.tenure && !(G.executed & BIT(request)))

#ifdef BUG_NAME_TENURE_BY_EPOCH
#define NEXT_TENURE G.epoch
#else
#define NEXT_TENURE G.batch
#endif

inline redirect(request) {
  current_tenure[request] = NEXT_TENURE;
  tenures[request] = tenures[request] | BIT(NEXT_TENURE)
}

inline apply_batch(id) {
  G.slot = INCOMING; G.epoch = batches[id].epoch; G.batch = id; G.name = batches[id].name;
  batches[id].is_applied = 1
}
/* A group that lacks the entry of a mark has been rolled back, and takes no part in moves. */
#define IS_FOR_THIS_GROUP(id) (id <= batch_count && batches[id].source != index && \
  (G.has_committed || !batches[id].covers_commit))
#define IS_FIRST_BATCH(id) (!IS_OWNER(G) && batches[id].previous == 0 && batches[id].epoch > G.epoch)
#ifdef BUG_APPLY_BATCH_OUT_OF_ORDER
#define IS_NEXT_BATCH(id) (G.slot == INCOMING && batches[id].epoch == G.epoch)
#else
#define IS_NEXT_BATCH(id) (G.slot == INCOMING && batches[id].epoch == G.epoch && batches[id].previous == G.batch)
#endif

proctype Member(bit index) {
  byte extent, id;
  do
  /* The source of a move. */
  :: d_step { G.slot == OWNED && G.epoch < LAST_EPOCH && move_count < LAST_EPOCH + ROLLBACKS ->
       G.slot = OUTGOING; G.epoch++; G.is_dirty = 1; G.started = G.started | BIT(move_count);
       move_count++ }
  :: d_step { G.slot == OUTGOING && MATCHES_NODES -> witnessed[index] = G.started }
  :: d_step { (G.slot == OUTGOING || G.slot == FENCED) && G.is_dirty && batch_count < LAST_BATCH &&
              (G.batch == 0 || G.is_confirmed) ->
       batch_count++;
       batches[batch_count].source = index; batches[batch_count].epoch = G.epoch;
       batches[batch_count].previous = G.batch; batches[batch_count].name = G.name;
       batches[batch_count].covers_commit = (extent_owner == 1 - index && (G.executed & BIT(PUT)));
       G.batch = batch_count; G.is_dirty = 0; G.is_confirmed = 0 }
#ifdef BUG_CONFIRM_BY_EPOCH
  :: d_step { IS_OWNER(G) && G.batch != 0 && PEER.epoch == G.epoch && PEER.batch != 0 -> G.is_confirmed = 1 }
#else
  :: d_step { IS_OWNER(G) && G.batch != 0 && batches[G.batch].is_applied -> G.is_confirmed = 1 }
#endif
#ifdef BUG_FENCE_WITHOUT_WITNESS
  :: d_step { G.slot == OUTGOING -> G.slot = FENCED }
#else
  :: d_step { G.slot == OUTGOING && LATEST_MOVE_IS_WITNESSED -> G.slot = FENCED }
#endif
  /* The source ends a pause by itself, whoever else is down. */
  :: d_step { G.slot == FENCED -> G.slot = OUTGOING }
  /* The commit point. The names are dropped without releasing their extents. */
  :: d_step { G.slot == FENCED && !G.is_dirty && G.is_confirmed ->
       handovers = handovers | BIT(G.batch);
       G.name = 0;
       end_move(GIVEN) }
  :: d_step { G.slot == OUTGOING -> G.slot = CANCELLING }
  /* The destination promises that it has not served this epoch, and never will. */
#ifdef BUG_CANCEL_WITHOUT_DESTINATION
  :: d_step { G.slot == CANCELLING -> end_move(OWNED) }
#else
  :: d_step { G.slot == CANCELLING && !IS_OWNER(PEER) && PEER.epoch <= G.epoch && PEER.owned_epoch < G.epoch ->
       PEER.slot = (PEER.slot == INCOMING -> ABSENT : PEER.slot);
       PEER.epoch = G.epoch; PEER.name = 0; PEER.batch = (PEER.slot == GIVEN -> PEER.batch : 0);
       end_move(OWNED) }
#endif

  /* The destination. */
  :: atomic { batch_count > 0 ->
       select(id : 1 .. LAST_BATCH);
       if
       :: IS_FOR_THIS_GROUP(id) && (IS_FIRST_BATCH(id) || IS_NEXT_BATCH(id)) -> apply_batch(id)
       :: else
       fi;
       id = 0 }
  /* Any request that the source has redirected activates it. */
#ifdef BUG_ACTIVATE_WITHOUT_HANDOVER
  :: d_step { G.slot == INCOMING ->
#else
  :: d_step { G.slot == INCOMING && (handovers & BIT(G.batch)) ->
#endif
       G.slot = OWNED; G.owned_epoch = G.epoch; G.tenure = NEXT_TENURE; G.batch = 0 }

  /* Requests. A write commits its extent where it was opened, and its name at the owner. */
  :: d_step { HAS_PUT && IS_OWNER(G) && extent_owner == 2 -> extent_owner = index; G.pending = BIT(NEW_EXTENT) }
  :: d_step { G.pending && G.slot != FENCED && !(destroyed & BIT(NEW_EXTENT)) ->
       G.pending = 0; G.live = G.live | BIT(NEW_EXTENT); G.has_committed = 1;
       if
       :: IS_WRITABLE(G) -> execute_request(PUT)
       :: else -> is_forwarded = 1; redirect(PUT)
       fi }
  :: d_step { G.pending -> G.pending = 0 }
  :: d_step { IS_OWNER(G) && tenures[DELETE] == 0 ->
       current_tenure[DELETE] = G.tenure; tenures[DELETE] = BIT(G.tenure) }
  /* A name that returns to the group of its extent shows by its mark that the commit was lost. */
  :: d_step { is_forwarded && CAN_EXECUTE(PUT) && (index != extent_owner || G.has_committed) ->
       execute_request(PUT) }
  :: d_step { CAN_EXECUTE(DELETE) -> execute_request(DELETE) }
  :: d_step { IS_REDIRECTED(PUT) -> redirect(PUT) }
  :: d_step { IS_REDIRECTED(DELETE) -> redirect(DELETE) }

  /* Releases of foreign extents. The nodes that delete them cannot check the sender's history. */
#ifdef BUG_SEND_RELEASE_WITHOUT_WITNESS
  :: d_step { G.queued -> releases = releases | G.queued; G.queued = 0 }
#else
  :: d_step { G.queued && MATCHES_NODES -> releases = releases | G.queued; G.queued = 0 }
#endif
  :: d_step { G.live & releases -> G.live = G.live & ~releases }

  /* Nodes delete a file after a tombstone, or after the quarantine of a file without a record. */
  :: d_step { index == 0 && !(G.live & BIT(1)) && MATCHES_NODES -> destroyed = destroyed | BIT(1) }
  :: d_step { index == extent_owner && G.has_committed && !(G.live & BIT(NEW_EXTENT)) && MATCHES_NODES ->
       destroyed = destroyed | BIT(NEW_EXTENT) }
  /* Within the quarantine a forwarded name expires, and the peer presents the mark that came with it. */
  :: d_step { index == extent_owner && !G.has_committed && !G.pending && MATCHES_NODES && MATCHES_PEER ->
       destroyed = destroyed | BIT(NEW_EXTENT); is_forwarded = 0;
       replaced = replaced | (PEER.executed & BIT(PUT) -> 0 : BIT(NEW_EXTENT)) }
#ifdef BUG_JUDGE_FOREIGN_FILE
  :: d_step { extent_owner == 1 - index -> destroyed = destroyed | BIT(NEW_EXTENT) }
#endif

#if ROLLBACKS
  :: d_step { saved_index == 2 && rolled_back == 2 -> saved_index = index; copy_group(G, saved) }
  :: d_step { saved_index == index -> copy_group(saved, G); rolled_back = index; saved_index = 2;
       copy_group(unused, saved) }
#endif
  od
}

#define NEEDS_DESTROYED_FILE(index) (rolled_back != index && IS_OWNER(groups[index]) && \
  (destroyed & ~(rolled_back == 2 -> 0 : replaced) & BIT(groups[index].name)))
#define IS_STALE(index) (rolled_back == 2 && IS_OWNER(groups[index]) && groups[index].name != value)
#define IS_HANDED_OVER(index) (groups[index].slot == INCOMING && (handovers & BIT(groups[index].batch)))
#define KNOWN_EXTENTS(index) (groups[index].held | groups[index].queued | \
  (IS_OWNER(groups[index]) || IS_HANDED_OVER(index) -> BIT(groups[index].name) : 0))

active proctype Monitor() {
  atomic {
    groups[0].slot = OWNED; groups[0].name = 1; groups[0].live = BIT(1);
    run Member(0); run Member(1)
  }
  if
  /* No group causes the loss of a file that the other one needs. */
  :: d_step { NEEDS_DESTROYED_FILE(0) || NEEDS_DESTROYED_FILE(1) -> assert(false) }
  /* Without a rollback: one owner, whose reads are linearizable, and no extent leaks. */
  :: d_step { IS_STALE(0) || IS_STALE(1) -> assert(false) }
  :: d_step { rolled_back == 2 && IS_OWNER(groups[0]) && IS_OWNER(groups[1]) -> assert(false) }
  :: d_step { rolled_back == 2 && !IS_OWNER(groups[0]) && !IS_OWNER(groups[1]) &&
              !IS_HANDED_OVER(0) && !IS_HANDED_OVER(1) -> assert(false) }
  :: d_step { rolled_back == 2 && !CONTAINS(KNOWN_EXTENTS(0) | KNOWN_EXTENTS(1) | releases |
              (executed & BIT(PUT) -> 0 : BIT(NEW_EXTENT)), groups[0].live | groups[1].live) -> assert(false) }
#ifdef REACH_MOVE_BACK
  :: d_step { groups[0].slot == OWNED && groups[0].owned_epoch == 2 && groups[0].name == NEW_EXTENT -> assert(false) }
#endif
#ifdef REACH_FOREIGN_DELETE
  :: d_step { (releases & destroyed) && rolled_back == 2 -> assert(false) }
#endif
#ifdef REACH_TWO_OWNERS_AFTER_ROLLBACK
  :: d_step { IS_OWNER(groups[0]) && IS_OWNER(groups[1]) -> assert(false) }
#endif
  fi
}
