/*
 * DeleteBucket and a listing across two metadata groups, while a slot moves from group 0 to group 1
 * (slot_move.pml has that move; here it is two steps). src/client/bucket_deletion.h implements
 * the deletion.
 *
 * The root numbers each change of the bucket, and each group applies the changes in order, at any
 * later time. A deletion closes the bucket, asks each group whether it is empty, and then deletes
 * or reopens it. Anyone may reopen it instead, as after a timeout. A group's answer names the slots
 * that it owned in the same snapshot. The bucket has one key.
 *
 * Defining a BUG_ or REACH_ macro must make the check fail.
 */

#define MAX_CHANGES 4

mtype = { OPEN, CLOSED, DELETED };

mtype changes[MAX_CHANGES + 1] = OPEN; /* The root's. */
byte change_count;
byte applied[2];
bool is_owner[2];
bool has_key[2];
bool exists;        /* For the checks: the key, wherever it is. */
byte delete_count;  /* Of the key. */

proctype Group(bit index) {
  do
  :: d_step { applied[index] < change_count -> applied[index]++ }
#ifdef BUG_WRITE_WHILE_CLOSED
  :: d_step { is_owner[index] && changes[applied[index]] != DELETED ->
#else
  :: d_step { is_owner[index] && changes[applied[index]] == OPEN ->
#endif
       assert(changes[change_count] != DELETED);
       has_key[index] = true; exists = true }
  :: d_step { is_owner[index] && has_key[index] && delete_count < 2 ->
       has_key[index] = false; exists = false; delete_count++ }
  od
}

proctype Move() {
  bool moved_key;
  d_step { is_owner[0] = false; moved_key = has_key[0]; has_key[0] = false }
  d_step { is_owner[1] = true; has_key[1] = moved_key }
}

/* Reads the groups in either order, each once it has applied `change`. */
inline scan_groups(change) {
  is_covered = false; is_found = false;
  if
  :: first = 0
  :: first = 1
  fi;
  d_step { applied[first] >= change -> is_covered = is_owner[first]; is_found = has_key[first] }
  d_step { applied[1 - first] >= change ->
    is_covered = is_covered || is_owner[1 - first]; is_found = is_found || has_key[1 - first] }
#ifdef BUG_IGNORE_COVERAGE
  is_covered = true;
#endif
}

proctype DeleteBucket() {
  bool is_covered, is_found;
  byte first, closing;
  d_step { changes[change_count] == OPEN && change_count + 2 <= MAX_CHANGES ->
    change_count++; changes[change_count] = CLOSED; closing = change_count }
#ifdef BUG_SCAN_BEFORE_CLOSE
  scan_groups(0);
#else
  scan_groups(closing);
#endif
#ifdef BUG_DELETE_AFTER_REOPEN
  d_step { is_covered && !is_found && changes[change_count] != DELETED && change_count < MAX_CHANGES ->
#else
  d_step { is_covered && !is_found && change_count == closing ->
#endif
    assert(!exists);
    change_count++; changes[change_count] = DELETED }
#ifdef REACH_DELETED_AFTER_MOVE
  assert(!is_owner[1] || delete_count == 0)
#endif
}

proctype Reopen() {
  do
  :: d_step { changes[change_count] == CLOSED -> change_count++; changes[change_count] = OPEN }
  od
}

/* A page whose answers do not cover every slot is read again. */
proctype List() {
  bool is_covered, is_found, existed;
  byte first, earlier_delete_count;
  d_step { existed = exists; earlier_delete_count = delete_count }
  scan_groups(0);
  assert(!is_covered || is_found || !existed || delete_count > earlier_delete_count)
}

init {
  atomic {
    is_owner[0] = true;
    run Group(0); run Group(1); run Move(); run Reopen();
    if
    :: run DeleteBucket(); run DeleteBucket()
    :: run List()
    fi
  }
}
