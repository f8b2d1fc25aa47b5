/*
 * Append, seal, delete, compaction and archival of one packed block (src/metadata and
 * src/repair).
 *
 * A gateway appends three objects to block 0. Anyone may seal it, a customer may delete any object,
 * an archiver may put any sealed block into a stripe, and compaction may shorten block 0 into block
 * 1 and that into block 2. A set of objects is a bit mask; a file holds its objects in ascending
 * order, so an object's offset is the number of lower bits. Two replicas stand for three, and one
 * parity for the other 13 pieces. Each atomic step on the metadata is one transaction. Commits
 * arrive arbitrarily late or never, and a node may lose power.
 *
 * Defining a BUG_ or REACH_ macro must make the check fail.
 */

#define OBJECT_COUNT 3
#define BLOCK_COUNT 3
#define BIT(object) (1 << (object))
#define CONTAINS(mask, subset) (((mask) & (subset)) == (subset))
#define OFFSET(mask, object) (((mask) & 1) * ((object) > 0) + ((mask) >> 1 & 1) * ((object) > 1))

mtype = { UNUSED, OPEN, SEALED, STRIPED, ERASED, COMMITTED, ABORTED };

/* Metadata. */
mtype states[BLOCK_COUNT] = { OPEN, UNUSED, UNUSED };
byte contents[BLOCK_COUNT]; /* The committed length, or the kept ranges. */
byte live[BLOCK_COUNT];     /* The contents without the holes. */
byte current;               /* The forwarding record of block 0. */
byte objects;               /* Those that exist. */
mtype attempts[BLOCK_COUNT] = UNUSED; /* Of compaction, by its new block. */

/* Disks. A parity decodes to the bytes that were encoded. */
byte first_replicas[BLOCK_COUNT];
byte second_replicas[BLOCK_COUNT];
byte parities[BLOCK_COUNT];
byte unsynced; /* Of block 0's second replica. */

#define IS_STORED(block) (states[block] == OPEN || states[block] == SEALED || states[block] == STRIPED)

inline erase_block_if_empty(block) {
  states[block] = (live[block] == 0 -> ERASED : states[block])
}

/* It keeps appending until a commit is refused, and may stop at any point. */
proctype Gateway() {
  byte object;
  byte sent;
  for (object : 0 .. OBJECT_COUNT - 1) {
    sent = sent | BIT(object);
    first_replicas[0] = sent;
    unsynced = sent;
#ifndef BUG_COMMIT_BEFORE_SYNC
    atomic { unsynced == sent -> second_replicas[0] = sent }
#endif
    atomic {
#ifndef BUG_APPEND_AFTER_SEAL
      states[0] == OPEN;
#endif
      contents[0] = sent;
      if
      :: objects = objects | BIT(object);
         live[0] = live[0] | BIT(object)
      :: true -> /* A failed precondition: the frame is a hole from the start. */
         erase_block_if_empty(0)
      fi
    }
  }
}

proctype LosePower() { unsynced = second_replicas[0] }

proctype Seal() {
  atomic { states[0] == OPEN && contents[0] != 0 -> states[0] = SEALED }
}

proctype Delete(byte object) {
  byte block;
  atomic {
    objects & BIT(object);
    objects = objects & ~BIT(object);
#ifndef BUG_RELEASE_IGNORES_FORWARDING
    block = current;
#endif
    live[block] = live[block] & ~BIT(object);
    erase_block_if_empty(block)
  }
}

#ifdef BUG_ARCHIVE_OPEN_BLOCK
#define IS_ARCHIVABLE(block) (states[block] == SEALED || states[block] == OPEN && contents[block] != 0)
#else
#define IS_ARCHIVABLE(block) (states[block] == SEALED)
#endif

proctype Archive(byte block) {
  byte planned;
  atomic { IS_ARCHIVABLE(block) -> planned = contents[block] }
#ifdef BUG_ENCODE_WHOLE_FILE
  parities[block] = first_replicas[block];
#else
  parities[block] = first_replicas[block] & planned;
#endif
  atomic { IS_ARCHIVABLE(block) -> states[block] = STRIPED }
}

#ifdef BUG_COMPACT_OPEN_BLOCK
#define IS_SHORTENABLE(block) IS_STORED(block)
#define MAY_REPLACE(block, kept) IS_STORED(block)
#else
#define IS_SHORTENABLE(block) (states[block] == SEALED || states[block] == STRIPED)
#define MAY_REPLACE(block, kept) (IS_SHORTENABLE(block) && CONTAINS(kept, live[block]))
#endif
#ifdef BUG_COMMIT_AFTER_ABORT
#define IS_OPEN(block) true
#else
#define IS_OPEN(block) (attempts[block] == OPEN)
#endif

/* A striped block gets a new stripe, and a replicated one new replicas. */
proctype Compact(byte source) {
  byte block = source + 1;
  byte kept;
  bool is_striped;
  atomic {
    IS_SHORTENABLE(source) && live[source] != contents[source];
    kept = live[source];
    is_striped = states[source] == STRIPED;
    attempts[block] = OPEN
  }
  atomic { CONTAINS(first_replicas[source], kept) -> first_replicas[block] = kept }
#ifndef BUG_COMMIT_BEFORE_PROTECTION
  if
  :: is_striped -> atomic { first_replicas[block] == kept -> parities[block] = kept }
  :: else -> atomic { CONTAINS(second_replicas[source], kept) -> second_replicas[block] = kept }
  fi;
#endif
  atomic {
    IS_OPEN(block) && MAY_REPLACE(source, kept);
    attempts[block] = COMMITTED;
    states[block] = (is_striped -> STRIPED : SEALED);
    contents[block] = kept;
#ifdef REACH_DELETE_DURING_COMPACTION
    assert(live[source] == kept);
#endif
#ifdef BUG_DROP_LATE_HOLES
    live[block] = kept;
#else
    live[block] = live[source] & kept;
#endif
    live[source] = 0;
    erase_block_if_empty(source);
    current = block
  }
}

proctype Abort(byte block) {
  atomic { attempts[block] == OPEN -> attempts[block] = ABORTED }
}

/* The one delete path: spares, erased blocks and the files of aborted attempts. */
proctype Reclaim(byte block) {
  do
  :: atomic { states[block] == STRIPED && second_replicas[block] != 0 -> second_replicas[block] = 0 }
  :: atomic {
       (states[block] == ERASED || attempts[block] == ABORTED) && first_replicas[block] != 0 ->
       first_replicas[block] = 0; second_replicas[block] = 0; parities[block] = 0
     }
  od
}

/* A gateway reads the last object with a record that may be stale, and looks it up again. */
proctype Read() {
  byte block;
  byte offset;
  atomic { objects & BIT(2) -> block = current; offset = OFFSET(contents[block], 2) }
  do
  :: atomic {
       first_replicas[block] & BIT(2) ->
       assert(offset == OFFSET(first_replicas[block], 2));
       break
     }
  :: atomic {
       !(first_replicas[block] & BIT(2)) && (objects & BIT(2)) ->
       assert(block != current); /* Otherwise the read fails. */
#ifndef BUG_READ_IGNORES_FORWARDING
       block = current;
#else
       assert(IS_STORED(block));
#endif
#ifndef BUG_READ_KEEPS_OFFSET
       offset = OFFSET(contents[block], 2)
#endif
     }
  od
}

proctype CheckInvariants() {
  byte block;
  atomic {
    /* Exactly the bytes of existing objects are live, and only in the current block. */
    assert(live[current] == objects && (objects == 0 || IS_STORED(current)));
    for (block : 0 .. BLOCK_COUNT - 1) {
      assert(block == current || live[block] == 0);
      /* A stored block survives the loss of either of its files. */
      assert(!IS_STORED(block) || CONTAINS(first_replicas[block], contents[block]));
      assert(!IS_STORED(block) ||
             (states[block] == STRIPED -> parities[block] == contents[block]
                                        : CONTAINS(second_replicas[block], contents[block])))
    }
#ifdef REACH_SECOND_COMPACTION_OF_STRIPE
    assert(!(current == 2 && states[2] == STRIPED && first_replicas[1] == 0));
#endif
#ifdef REACH_UNCOMMITTED_BYTES_IN_STRIPE
    assert(!(states[0] == STRIPED && first_replicas[0] != contents[0]));
#endif
  }
}

init {
  byte index;
  atomic {
    run Gateway();
    run LosePower();
    run Seal();
    for (index : 0 .. OBJECT_COUNT - 1) { run Delete(index) }
    for (index : 0 .. BLOCK_COUNT - 1) { run Archive(index); run Reclaim(index) }
    for (index : 0 .. BLOCK_COUNT - 2) { run Compact(index); run Abort(index + 1) }
    run Read();
    run CheckInvariants()
  }
}
