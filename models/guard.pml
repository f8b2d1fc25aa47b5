/*
 * The metadata guard (src/metalog/guard.cc, recovery_quorum.cc, replica.cc).
 *
 * Property: the log of every generation contains every entry that a lower generation acknowledges,
 * whether it does so before or after the higher one starts.
 *
 * Generation 1 is running at the start, and each generation appends one entry, so a log is the set
 * of the generations whose entries it holds. Proposals run concurrently and in any order. A voter
 * that takes no step stands for one that is down, paused or partitioned. etcd is not modelled: any
 * proposal with a recovery quorum may append, which allows more than the product does. A restart
 * with an intact disk is left out, because it only disables steps.
 *
 * Who proposes and when, timeouts, and ignoring a voter with a stalled disk only select among these
 * steps. With REPLACED_VOTERS, generation 2 has a configuration that replaces that many voters by
 * empty ones. The replaced voters keep running, and each other one may restart with it at any time.
 *
 * Defining a BUG_ or REACH_ macro must make the check fail.
 */

#define VOTER_COUNT 5
#define COMMIT_QUORUM 3
#ifdef BUG_MIX_VOTER_SETS
#define REPLACED_VOTERS 1
#define MAX_DAMAGED_DISKS 0
#endif
#ifndef REPLACED_VOTERS
#define REPLACED_VOTERS 0
#endif
#define PROCESS_COUNT (VOTER_COUNT + REPLACED_VOTERS)
#ifdef BUG_COUNT_EMPTY_DISKS
#define ONLY_EMPTY_DISKS
#endif
#ifdef ONLY_EMPTY_DISKS
#define MAX_DAMAGED_DISKS VOTER_COUNT
#endif
#ifndef MAX_DAMAGED_DISKS
#define MAX_DAMAGED_DISKS (2 - REPLACED_VOTERS)
#endif
#ifndef LAST_GENERATION
#define LAST_GENERATION 3
#endif

#define ENTRY(generation) (1 << ((generation) - 1))
#define LENGTH(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))

typedef Proposal {
  byte heard_count;
  byte verified_count;
  byte empty_count;
  byte rolled_back_count;
  byte base;
  bit voter_set;
  bool is_started;
  byte ack_count
}
Proposal proposals[LAST_GENERATION + 1];
byte damaged_disk_count;

/* Voters are packed into sorted integers, which removes their symmetry from the state space. */
int voters[PROCESS_COUNT];
#define ENTRIES(index) (voters[index] & 15)
#define ANSWERED(index) (voters[index] >> 4 & 15) /* Proposals that it cannot promise again. */
#define PROMISED(index) (voters[index] >> 8 & 7)
#define MEMBER_OF(index) (voters[index] >> 11 & 7) /* What this process, not its disk, promised. */
#define VOTER_SET(index) (voters[index] >> 17 & 1) /* The configuration of this process. */
#define IS_IN_BOTH_SETS(index) (voters[index] >> 18 & 1)

/* The unpacked voter of the current step. */
hidden byte entries, answered, promised, member_of, is_verified, has_joined, is_rolled_back;
hidden byte own_set, is_in_both_sets;
hidden int swapped;
hidden byte low, high;

inline load_voter() {
  entries = ENTRIES(voter);
  answered = ANSWERED(voter);
  promised = PROMISED(voter);
  member_of = MEMBER_OF(voter);
  is_verified = voters[voter] >> 14 & 1;
  has_joined = voters[voter] >> 15 & 1;
  is_rolled_back = voters[voter] >> 16 & 1;
  own_set = VOTER_SET(voter);
  is_in_both_sets = IS_IN_BOTH_SETS(voter)
}

#define PACKED_VOTER (entries | answered << 4 | promised << 8 | member_of << 11 | \
  is_verified << 14 | has_joined << 15 | is_rolled_back << 16 | own_set << 17 | \
  is_in_both_sets << 18)

inline store_voter() {
  voters[voter] = PACKED_VOTER;
  for (high : 1 .. PROCESS_COUNT - 1) {
    for (low : 0 .. high - 1) {
      if
      :: voters[low] > voters[high] ->
         swapped = voters[low]; voters[low] = voters[high]; voters[high] = swapped
      :: else
      fi
    }
  }
  skip
}

#define proposal proposals[generation]

/* ---- Promise ---- */

#ifdef BUG_ORDER_BY_INDEX
#define IS_MORE_ADVANCED(left, right) (LENGTH(left) > LENGTH(right))
#else
#define IS_MORE_ADVANCED(left, right) ((left) > (right))
#endif

#ifdef BUG_MIX_VOTER_SETS
#define IS_ELIGIBLE (VOTER_SET(voter) == proposal.voter_set || IS_IN_BOTH_SETS(voter))
#else
#define IS_ELIGIBLE (VOTER_SET(voter) == proposal.voter_set)
#endif

#define CAN_PROMISE (IS_ELIGIBLE && \
  !proposal.is_started && generation > PROMISED(voter) && !(ANSWERED(voter) & ENTRY(generation)))

inline promise() {
  promised = generation;
  answered = answered | ENTRY(generation);
  member_of = generation;
  proposal.heard_count++;
  proposal.verified_count = proposal.verified_count + is_verified;
  proposal.empty_count = proposal.empty_count + !has_joined;
  proposal.rolled_back_count = proposal.rolled_back_count + is_rolled_back;
  proposal.base = (IS_MORE_ADVANCED(entries, proposal.base) -> entries : proposal.base)
}

/* ---- Start ---- */

#define JOINED_COUNT (proposal.heard_count - proposal.empty_count)

#if defined(BUG_COLD_START_WITH_THREE)
#define HAS_DATA_WITH_ABSENT_VOTER (JOINED_COUNT >= VOTER_COUNT - 2 && proposal.empty_count == 0)
#elif defined(BUG_COUNT_EMPTY_DISK_AMONG_FOUR)
#define HAS_DATA_WITH_ABSENT_VOTER (proposal.heard_count == VOTER_COUNT - 1 && JOINED_COUNT >= 3)
#else
#define HAS_DATA_WITH_ABSENT_VOTER (JOINED_COUNT == VOTER_COUNT - 1)
#endif
#ifdef BUG_COUNT_EMPTY_DISKS
#define REQUIRED_JOINED 0
#else
#define REQUIRED_JOINED COMMIT_QUORUM
#endif
#ifdef BUG_APPEND_WITH_TWO_MEMBERS
#define REQUIRED_MEMBERS (COMMIT_QUORUM - 1)
#else
#define REQUIRED_MEMBERS COMMIT_QUORUM
#endif

/*
 * `require_all_voters`, the product's default, allows no cold start without the fifth voter. Such
 * a start is exposed if two of the four disks are rolled back, which nothing can detect.
 */
#if defined(REQUIRE_ALL_VOTERS)
#define MAY_START_WITH_ABSENT_VOTER false
#elif defined(REACH_THREE_FAILURES)
#define MAY_START_WITH_ABSENT_VOTER HAS_DATA_WITH_ABSENT_VOTER
#else
#define MAY_START_WITH_ABSENT_VOTER (HAS_DATA_WITH_ABSENT_VOTER && proposal.rolled_back_count < 2)
#endif

#define HAS_RECOVERY_QUORUM (proposal.verified_count >= COMMIT_QUORUM || \
  (proposal.heard_count == VOTER_COUNT && JOINED_COUNT >= REQUIRED_JOINED) || \
  MAY_START_WITH_ABSENT_VOTER)

/* Nothing is appended until three of the processes that promised have joined the generation. */
#define IS_MEMBER(index) (index < PROCESS_COUNT && MEMBER_OF(index % PROCESS_COUNT) == generation)
#define CAN_START (voter == 0 && !proposal.is_started && HAS_RECOVERY_QUORUM && \
  IS_MEMBER(0) + IS_MEMBER(1) + IS_MEMBER(2) + IS_MEMBER(3) + IS_MEMBER(4) + IS_MEMBER(5) + \
  IS_MEMBER(6) >= REQUIRED_MEMBERS)

inline start_generation() {
  proposal.is_started = true;
  /* Forget what no longer matters, to merge equivalent states. */
  for (low : 0 .. PROCESS_COUNT - 1) { voters[low] = voters[low] & ~(ENTRY(generation) << 4) }
  answered = answered & ~ENTRY(generation);
  proposal.heard_count = 0;
  proposal.verified_count = 0;
  proposal.empty_count = 0;
  proposal.rolled_back_count = 0
}

/* ---- Replication ---- */

#define CAN_SYNC (proposal.is_started && ENTRIES(voter) < ENTRY(generation))

#ifdef BUG_ACK_AFTER_PROMISE
#define MAY_ACKNOWLEDGE (member_of >= generation)
#else
#define MAY_ACKNOWLEDGE (member_of == generation)
#endif

/*
 * Copies the generation's log, by entries or as a checkpoint. Only a member acknowledges it. A member
 * of a higher generation that copies its base (Follower::FetchBase) takes this step too.
 */
inline sync_log() {
  entries = proposal.base | ENTRY(generation);
  if
  :: MAY_ACKNOWLEDGE ->
     has_joined = true;
     is_verified = true;
     is_rolled_back = false;
     proposal.ack_count = proposal.ack_count + (proposal.ack_count < COMMIT_QUORUM)
  :: else
  fi
}

/* ---- Faults ---- */

#define CAN_DAMAGE (damaged_disk_count < MAX_DAMAGED_DISKS)
#ifdef ONLY_EMPTY_DISKS
#define CAN_ROLL_BACK false
#else
#define CAN_ROLL_BACK CAN_DAMAGE
#endif

inline restart_voter() {
#ifndef BUG_PROMISE_BY_LATER_PROCESS
  /* A proposal names the processes that it probed before asking for the first promise. */
  for (low : 1 .. LAST_GENERATION) {
    answered = answered | (proposals[low].heard_count > 0 -> ENTRY(low) : 0)
  }
#endif
  member_of = 0;
#ifndef BUG_TRUST_RESTARTED_VOTER
  is_verified = false
#endif
}

inline restart_damaged_voter() {
  damaged_disk_count++;
  restart_voter()
}

inline switch_voter_set() {
  own_set = 1;
  restart_voter()
}

/* Takes the disk back to the time before `generation`. */
inline roll_back_disk() {
  entries = entries & (ENTRY(generation) - 1);
  promised = (promised < generation -> promised : generation - 1);
  is_rolled_back = has_joined;
  restart_damaged_voter()
}

inline wipe_disk() {
  entries = 0;
  promised = 0;
  has_joined = false;
  is_rolled_back = false;
  restart_damaged_voter()
}

/* ---- The check ---- */

#ifdef BUG_ACK_AFTER_TWO_SYNCS
#define IS_ACKNOWLEDGED(generation) (proposals[generation].ack_count >= COMMIT_QUORUM - 1)
#else
#define IS_ACKNOWLEDGED(generation) (proposals[generation].ack_count >= COMMIT_QUORUM)
#endif

inline check_no_lost_write() {
  for (high : 2 .. LAST_GENERATION) {
    for (low : 1 .. high - 1) {
      assert(!IS_ACKNOWLEDGED(low) || !proposals[high].is_started ||
             (proposals[high].base & ENTRY(low)))
    }
  }
#ifdef REACH_RECOVERY
  assert(!(damaged_disk_count == MAX_DAMAGED_DISKS && IS_ACKNOWLEDGED(1) &&
           IS_ACKNOWLEDGED(LAST_GENERATION)));
#endif
  skip
}

#define STEP(condition, action) \
  d_step { condition -> load_voter(); action(); store_voter(); check_no_lost_write() }

proctype Step(byte voter, generation) {
  do
  :: STEP(CAN_PROMISE, promise)
  :: STEP(CAN_START, start_generation)
  :: STEP(CAN_SYNC, sync_log)
  :: STEP(CAN_ROLL_BACK, roll_back_disk)
  :: STEP(CAN_DAMAGE && generation == 1, wipe_disk)
  :: STEP(IS_IN_BOTH_SETS(voter) && !VOTER_SET(voter) && generation == 1, switch_voter_set)
  od
}

init {
  byte voter, generation;
  atomic {
    proposals[1].is_started = true;
    proposals[2].voter_set = REPLACED_VOTERS > 0;
    for (voter : 0 .. PROCESS_COUNT - 1) {
      own_set = voter >= VOTER_COUNT;
      is_in_both_sets = REPLACED_VOTERS > 0 && voter >= REPLACED_VOTERS && !own_set;
      entries = 0; answered = 0; promised = !own_set; member_of = !own_set;
      is_verified = !own_set; has_joined = !own_set; is_rolled_back = false;
      voters[voter] = PACKED_VOTER;
      for (generation : 1 .. LAST_GENERATION) { run Step(voter, generation) }
    }
  }
}
