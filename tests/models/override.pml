/* An exhaustive model of overrides, which src/replication/README.md describes. tests/failures/test_override_model.py runs it.

   One shard has N voters, which stop, reboot and lose their disks, any number of them. The operator may give an override at any moment, and again.
   It gives up the commits that are then on no disk at all, running or not. Every later leader must have the others.

   Each leader writes one entry. A log is a set of entries, later ones in higher bits, so logs compare as numbers. Raft is taken as given:
   an election is one step, and deposes the last leader. The voters never change, and no disk is rolled back unnoticed.
   FAULTS and ELECTIONS bound a run. Each LOOSE_ macro drops one rule. */

#define ALL ((1 << N) - 1)
#define NOBODY 7
#define BIT(i) (1 << (i))
#define HAS(set, i) (((set) >> (i)) & 1)
#define MOST(set) (2 * (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4)) > N)
#define EACH(is, i) (ALL & (is(0, i) | is(1, i) << 1 | is(2, i) << 2 | is(3, i) << 3 | is(4, i) << 4))
#define GRANTS(voter, i) (log_of[voter] <= log_of[i])
#define MATCHES(voter, i) (log_of[voter] == log_of[i])
#define VOTES(i) (up & EACH(GRANTS, i))

byte log_of[5];
byte up = ALL, doubt, lost; /* Sets of voters. Those that have lost data are in doubt. */
byte leader, admitted;      /* The latter are sound once they hold the leader's log. */
byte heir = NOBODY, electors;
byte owed; /* Committed, and not given up. */
byte faults, elections;

inline win(i, voters) {
  bool keeps_every_commit = (log_of[i] & owed) == owed;
  assert(keeps_every_commit);
  elections++;
  log_of[i] = log_of[i] | BIT(elections);
  leader = i;
  admitted = voters;
  doubt = doubt & ~BIT(i);
  lost = lost & ~BIT(i);
}

inline stop(i) {
  faults++;
  up = up & ~BIT(i);
  admitted = admitted & ~BIT(i);
  leader = (leader == i -> NOBODY : leader);
#ifndef LOOSE_LASTING
  heir = (HAS(electors, i) -> NOBODY : heir);
  electors = (heir == NOBODY -> 0 : electors);
#endif
}

#define CAN_ELECT (MOST(up & ~doubt) || (up == ALL && !MOST(lost)))
#ifdef LOOSE_SILENCE
#define HAS_HEARD_ENOUGH MOST(up)
#else
#define HAS_HEARD_ENOUGH (up == ALL || MOST(up & ~lost))
#endif
#ifdef LOOSE_ANY_SURVIVOR
#define MAY_INHERIT(i) (HAS(up & ~lost, i) && MOST(VOTES(i)))
#else
#define MAY_INHERIT(i) (HAS(up, i) && VOTES(i) == up)
#endif

proctype voter(byte me) {
  do
  :: d_step { faults < FAULTS && HAS(up, me) -> stop(me) }
  :: d_step { faults < FAULTS && HAS(up, me) -> stop(me); doubt = doubt | BIT(me) }
  :: d_step { faults < FAULTS -> stop(me); doubt = doubt | BIT(me); lost = lost | BIT(me); log_of[me] = 0 }
  :: d_step { !HAS(up, me) -> up = up | BIT(me) }
  :: d_step { leader != NOBODY && HAS(up, me) ->
       log_of[me] = log_of[leader];
       if
       :: HAS(admitted, me) || MOST(up & ~doubt & EACH(MATCHES, leader)) -> doubt = doubt & ~BIT(me); lost = lost & ~BIT(me)
       :: else
       fi;
       owed = (MOST(~doubt & EACH(MATCHES, leader)) -> owed | log_of[leader] : owed)
     }
  :: d_step { elections < ELECTIONS && HAS(up & ~doubt, me) && MOST(VOTES(me) & ~doubt) -> win(me, 0) }
  :: d_step { elections < ELECTIONS && VOTES(me) == ALL && !MOST(lost) -> win(me, ALL) }
  :: d_step { leader == NOBODY && !CAN_ELECT && HAS_HEARD_ENOUGH && MAY_INHERIT(me) ->
       owed = owed & (log_of[0] | log_of[1] | log_of[2] | log_of[3] | log_of[4]);
       heir = me;
       electors = VOTES(me);
#ifdef LOOSE_TRUST
       doubt = doubt & ~up; lost = lost & ~up
#endif
     }
  :: d_step { elections < ELECTIONS && heir == me && (VOTES(me) & electors) == electors ->
       win(me, electors);
       heir = NOBODY;
       electors = 0
     }
  od
}

init {
  byte i;
  atomic {
    log_of[0] = 1;
    for (i : 0 .. N - 1) { run voter(i) }
  }
}
