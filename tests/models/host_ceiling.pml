/* An exhaustive model of the hosts' ceilings, which src/replication/README.md describes. tests/failures/test_ceiling_model.py runs it.

   Host 0 leads a shard and may serve one read, also after it has been deposed. Whoever takes over its keys must start above that read.
   Timestamps are only compared and maximised, so each is one bit: whether it has reached the read's. Clocks move only by messages,
   which is the worst that they can do. A promise that host 0 has once held stays with it, which covers late and repeated messages.
   Raft and the restart rule are taken as given: a winner has every committed entry, and one disk is lost at a time.

   -DMOVE=1 lets the replica of host 1 move to host 3, by way of four voters, and -DMOVE=2 by way of a joint membership.
   FAULTS and ELECTIONS bound a run, and READ_FIRST=1 begins it with the read and leaves out splits. Each LOOSE_ macro drops one rule. */

#if MOVE
#define N 4
#else
#define N 3
#endif
#define HAS(set, i) (((set) >> (i)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3))
#define VOTERS(m) ((m) == 0 -> 7 : ((m) == 1 -> 15 : 13))
#define MOST(set, of) (2 * COUNT((set) & (of)) > COUNT(of))
#define MAJORITY(set, m) ((MOVE == 2 && (m) == 1) -> (MOST(set, 7) && MOST(set, 13)) : MOST(set, VOTERS(m)))

bit clock_of[4], floor_of[4], disk_ceiling[4], disk_clock[4], doubt[4];
bit left[4];     /* It is beyond host 0's term. */
bit pledged[4];  /* By its own memory. */
bit counted[4];  /* Its pings bear the name that host 0 has for it in this shard. */
bit told[4];     /* It has promised that much to host 0. */
byte members[4]; /* The latest in its log. */

bit first_leads = 1; /* As host 0 believes. */
bit was_read, cut;   /* By host 0: the read; a split or a merge. */
bit beneath;         /* Somebody may commit beneath the read. */
byte held;           /* The hosts whose promises host 0 holds. */
byte handed;         /* Those that have heard it hand over. */
#define NOBODY 9
byte leader = NOBODY, candidate = NOBODY; /* Of later terms. */
bit serving;
byte votes, sound_votes, committed, faults, elections;

#define me _pid
#define FIRST (me == 0 && first_leads)
#define FOLLOWS(j) ((j < N && !doubt[j] && left[j] != FIRST && members[j] == members[me]) << j)
#define LEADS (FIRST || leader == me)
#define COMMITS (LEADS && MAJORITY(FOLLOWS(0) | FOLLOWS(1) | FOLLOWS(2) | FOLLOWS(3), members[me]))
#define SERVES (COMMITS && (FIRST || serving))
#define IN_TIME (was_read || !READ_FIRST)
#define READING (first_leads && !(was_read && READ_FIRST))
#define MATTERS (first_leads || was_read)

#ifdef LOOSE_OWN_CEILING
#define OWN 1
#else
#define OWN disk_ceiling[0]
#endif

inline stop_first() { first_leads = 0; held = 0; cut = 0; counted[1] = 0; counted[2] = 0; counted[3] = 0 }
inline end_term() { leader = NOBODY; candidate = NOBODY; serving = 0; votes = 0; sound_votes = 0 }

inline leave(i) {
  left[i] = 1;
  floor_of[i] = floor_of[i] | (pledged[i] & told[i]);
#ifndef LOOSE_VOTE_KEEPS_PLEDGE
  counted[i] = counted[i] & !pledged[i];
#endif
  pledged[i] = 0;
  told[i] = 0;
  if :: i == 0 -> stop_first() :: else fi
}

inline log_members(i, m) {
#ifndef LOOSE_MEMBERS_WITHOUT_CLOCK
  disk_clock[i] = disk_clock[i] | (members[i] != m && clock_of[i]);
#endif
  members[i] = m
}

inline append(j) {
  if :: !FIRST -> leave(j) :: else fi;
  clock_of[j] = clock_of[j] | clock_of[me];
  log_members(j, members[me])
}

inline admit(j) {
  append(j);
#ifndef LOOSE_BARRIER
  floor_of[j] = floor_of[j] | floor_of[me] | FIRST; /* Host 0 has asked for that much. */
#endif
  disk_ceiling[j] = disk_ceiling[j] | floor_of[j];
  disk_clock[j] = clock_of[j];
  doubt[j] = 0
}

inline hear_handover(j) {
  if
  :: !left[j] -> pledged[j] = 0; floor_of[j] = 0; clock_of[j] = clock_of[j] | clock_of[0]; handed = handed | (elections == 0) << j
  :: skip
  fi
}

inline crash() {
  faults++;
  handed = handed & ~(1 << me);
  if :: me == 0 -> stop_first() :: else fi;
  if :: me == leader || me == candidate -> end_term() :: else fi;
  pledged[me] = 0;
  told[me] = 0;
#ifndef LOOSE_RESTART_KEEPS_PLEDGE
  counted[me] = 0;
#endif
}

#define TO(j) \
  :: d_step { IN_TIME && LEADS && j < N && j != me && !(FIRST && left[j]) -> append(j) } \
  :: d_step { COMMITS && doubt[j] && !(FIRST && left[j]) -> admit(j) }

active [N] proctype host() provided (MATTERS) {
  do
  /* Promises, and the read. */
  :: d_step { READING && FIRST -> disk_ceiling[0] = 1 }
  :: d_step { READING && me != 0 && !doubt[me] && !left[me] -> pledged[me] = 1; counted[me] = 1; held = held | (told[me] << me) }
  :: d_step { READING && me != 0 && (counted[me] || !left[me]) ->
#ifndef LOOSE_PROMISE_NOT_DURABLE
       disk_ceiling[me] = 1;
#endif
       told[me] = 1; held = held | (counted[me] << me) }
  :: d_step { FIRST && !cut && MAJORITY(held | OWN, members[0]) -> clock_of[0] = 1; was_read = 1; assert(!beneath) }

  /* Leading. */
  TO(0) TO(1) TO(2) TO(3)
  :: d_step { COMMITS && !FIRST && !serving ->
       serving = 1; beneath = beneath | !(clock_of[me] | floor_of[me]); assert(!(was_read && beneath));
#ifndef LOOSE_FLOOR_NOT_IN_CLOCK
       clock_of[me] = clock_of[me] | floor_of[me];
#endif
     }
  :: d_step { MOVE && SERVES && members[me] < 2 && HAS(VOTERS(members[me] + 1), me) -> committed = members[me]; log_members(me, committed + 1) }
  /* The heir of the keys is another group, which gets only the clock that is logged with the split or merge. */
  :: d_step { !READ_FIRST && SERVES -> beneath = beneath | !clock_of[me]; assert(!(was_read && beneath));
#ifndef LOOSE_READ_AFTER_CUT
       cut = cut | FIRST;
#endif
     }
#ifdef LOOSE_ANY_RESIGNATION
  :: atomic { me == 0 ->
#else
  :: atomic { FIRST ->
#endif
       stop_first(); hear_handover(1); hear_handover(2) }

  /* Elections. */
  :: d_step { IN_TIME && elections < ELECTIONS && HAS(VOTERS(members[me]), me) ->
       elections++; end_term(); leave(me); candidate = me; votes = 1 << me; sound_votes = (!doubt[me]) << me }
  :: d_step { candidate != NOBODY && HAS(VOTERS(members[candidate]) & ~votes, me) ->
       leave(me);
#ifndef LOOSE_VOTE_WITHOUT_FLOOR
       floor_of[candidate] = floor_of[candidate] | (floor_of[me] && !(HAS(handed, candidate) && elections == 1));
#endif
       clock_of[candidate] = clock_of[candidate] | clock_of[me]; votes = votes | 1 << me; sound_votes = sound_votes | (!doubt[me]) << me }
  :: d_step { candidate == me && members[me] >= committed && (votes == VOTERS(members[me]) || (!doubt[me] && MAJORITY(sound_votes, members[me]))) ->
       if :: doubt[me] -> disk_ceiling[me] = disk_ceiling[me] | floor_of[me]; disk_clock[me] = clock_of[me] :: else fi;
       end_term(); doubt[me] = 0; leader = me }

  /* A restart, with or without the disk. */
  :: d_step { IN_TIME && faults < FAULTS -> crash(); clock_of[me] = disk_clock[me]; floor_of[me] = disk_ceiling[me] }
  :: d_step { IN_TIME && faults < FAULTS && !(doubt[0] | doubt[1] | doubt[2] | doubt[3]) ->
       crash(); clock_of[me] = 0; floor_of[me] = 0; disk_ceiling[me] = 0; disk_clock[me] = 0; members[me] = 0; doubt[me] = 1 }
  od
}
