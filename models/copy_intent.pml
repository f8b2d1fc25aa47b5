/*
 * A CopyObject whose source and destination keys are in different metadata groups. It must take
 * effect at one instant, so its source is current when it commits. src/metadata/conflicts.h and
 * src/client/conflicts.h implement it.
 *
 * After writing the bytes, the gateway stores an intent on the source key if its version is
 * unchanged, commits at the destination, and clears the intent. Any of its requests may arrive
 * late or never. A writer that meets an intent first has the destination decide the copy.
 *
 * Defining a BUG_ or REACH_ macro must make the check fail.
 */

mtype = { OPEN, COMMITTED, ABORTED };

byte source_version;
bool has_intent;
mtype copy = OPEN; /* The destination's record of the write. */

active proctype Gateway() {
  byte copied_version = 0;
  copied_version = source_version;
#ifndef BUG_INTENT_WITHOUT_VERSION_CHECK
  d_step { source_version == copied_version -> has_intent = true }
#else
  has_intent = true;
#endif
  run Commit(copied_version);
  /* It clears the intent once it knows the outcome, which after a timeout needs an abort. */
#ifndef BUG_CLEAR_AFTER_TIMEOUT
  copy = (copy == OPEN -> ABORTED : copy);
#endif
  has_intent = false
}

proctype Commit(byte copied_version) {
  d_step { copy == OPEN -> copy = COMMITTED; assert(source_version == copied_version) }
#ifdef REACH_WRITE_AFTER_COPY
  source_version > copied_version;
  assert(false)
#endif
}

active [2] proctype Writer() {
  if
  :: d_step { !has_intent -> source_version++ }
  :: has_intent ->
#ifndef BUG_WRITE_WITHOUT_ABORT
     copy = (copy == OPEN -> ABORTED : copy);
#endif
     d_step { has_intent = false; source_version++ }
  fi
}
