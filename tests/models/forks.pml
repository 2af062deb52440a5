/* An exhaustive model of the trust that passes from a group to its descendants, which src/replication/README.md describes under Forks.
   tests/failures/test_fork_model.py runs it.

   A forks B, and B forks C. Either child may be merged away. One host is modelled, and it learns of all this in any order: from A's log,
   from peers that name forks, from requests for its vote, and from rosters. It may restart with its note or without, and get back any earlier disk.
   It must never count in a group whose promises it has forgotten. And if nothing has happened to it, it must come to count in C.

   Raft and the restart rule are taken as given: a barrier gives a replica back all that it has promised. FAULTS bounds a run.
   Each LOOSE_ macro drops one rule. */

#define A 0
#define B 1
#define C 2
mtype = { absent, blank, held, buried };

typedef Disk {
  mtype copy[3];
  bit has_promise[3];
  bit was_sound[3];
  bit used_up[3]; /* Of a parent: its last barrier, or the last fork that it vouched for, is not before its fork. */
  bit names_child /* B's replica or tombstone has heard of C. */
}
Disk disk, image, nothing;
bit has_image;

bit exists[3], promised[3];            /* In truth. */
bit sound[3], is_new[3], missed[3];    /* In memory. The last is of a parent, whose fork waits for trust_missed_forks(). */
bit was_buried_first, forgot_nothing = 1;
byte faults, i;

#define LIVES(g) (disk.copy[g] == blank || disk.copy[g] == held)

inline copy_disk(to, from) {
  for (i : A .. C) {
    to.copy[i] = from.copy[i];
    to.has_promise[i] = from.has_promise[i];
    to.was_sound[i] = from.was_sound[i];
    to.used_up[i] = from.used_up[i];
  }
  to.names_child = from.names_child;
  i = 0;
}

inline find_or_add(g) {
  if
  :: disk.copy[g] == absent -> disk.copy[g] = blank; is_new[g] = 1;
  :: else
  fi;
}

inline become_sound(g) {
  forgot_nothing = disk.has_promise[g] || !promised[g];
  assert(forgot_nothing);
  sound[g] = 1;
  disk.was_sound[g] = 1;
}

inline trust_as_young(g) {
  find_or_add(g);
  if
  :: is_new[g] && !sound[g] -> become_sound(g); missed[g] = (g == B && disk.names_child);
  :: else
  fi;
}

#ifdef LOOSE_FRESHNESS
#define FRESH(parent) true
#else
#define FRESH(parent) (!disk.used_up[parent])
#endif
#ifdef LOOSE_SOUND_PARENT
#define VOUCHES(parent) true
#else
#define VOUCHES(parent) sound[parent]
#endif
#ifdef LOOSE_BURIED
#define PASSES_THROUGH(g) false
#else
#define PASSES_THROUGH(g) (disk.copy[g] == buried)
#endif

/* Replica::fork. A restart may apply the entry again. */
inline apply_fork(parent, child) {
  was_buried_first = was_buried_first || (FAULTS == 0 && child == B && disk.copy[B] == buried && !disk.used_up[A]);
  disk.names_child = disk.names_child || parent == B;
  if
  :: disk.copy[child] == held || disk.copy[child] == buried ->
    missed[parent] = missed[parent] || PASSES_THROUGH(child) || (disk.copy[child] == held && is_new[child] && !sound[child]);
  :: else ->
    find_or_add(child);
    disk.copy[child] = held;
    if
    :: is_new[child] && FRESH(parent) && VOUCHES(parent) -> become_sound(child);
    :: else
    fi;
  fi;
}

/* Replica::trust_missed_forks, with Hub::heirs_of. */
inline trust_missed(parent, child) {
  missed[parent] = 0;
  if
  :: FRESH(parent) && disk.copy[child] != buried -> disk.used_up[parent] = 1; trust_as_young(child);
  :: FRESH(parent) && child == B && disk.copy[B] == buried && disk.names_child && disk.copy[C] != buried ->
    disk.used_up[parent] = 1;
    trust_as_young(C);
  :: else
  fi;
}

inline restart(has_note) {
  faults++;
  for (i : A .. C) {
    disk.was_sound[i] = disk.was_sound[i] && has_note;
    sound[i] = 0;
    missed[i] = 0;
    is_new[i] = disk.copy[i] == blank; /* A blank replica is made anew, with its ballot. */
  }
  i = 0;
}

proctype group(byte g) {
  do
  :: d_step { g != A && !exists[g] && exists[g - 1] && disk.copy[g - 1] != buried -> exists[g] = 1 }
  /* A request for its vote, which may be late. A snapshot. A peer that names the forks. The log. */
  :: d_step { exists[g] && disk.copy[g] == absent -> find_or_add(g) }
  :: d_step { disk.copy[g] == blank -> disk.copy[g] = held }
  :: d_step { g != C && LIVES(g) && exists[g + 1] -> missed[g] = 1; disk.names_child = disk.names_child || g == B }
  :: d_step { g != C && disk.copy[g] == held && exists[g + 1] -> apply_fork(g, g + 1) }
  :: d_step { g != C && LIVES(g) && missed[g] && VOUCHES(g) -> trust_missed(g, g + 1) }
  :: d_step { g != A && LIVES(g) -> disk.copy[g] = buried; sound[g] = 0; is_new[g] = 0; disk.was_sound[g] = 0; missed[g] = 0; disk.names_child = disk.names_child || (g == B && exists[C]) }
  :: d_step { g != A && LIVES(g) && sound[g] -> promised[g] = 1; disk.has_promise[g] = 1 }
  /* A barrier, which needs both other voters, and the note, which does not. */
  :: d_step {
      disk.copy[g] == held && !sound[g] && faults > 0 ->
      disk.has_promise[g] = promised[g];
      disk.used_up[g] = disk.used_up[g] || (g != C && exists[g + 1]);
      become_sound(g);
    }
  :: d_step { LIVES(g) && !sound[g] && disk.was_sound[g] -> become_sound(g) }
  od;
}

init {
  d_step { exists[A] = 1; sound[A] = 1; disk.was_sound[A] = 1; disk.copy[A] = held; disk.copy[B] = absent; disk.copy[C] = absent }
  atomic { run group(A); run group(B); run group(C) }
  do
  :: d_step { faults < FAULTS && !has_image -> has_image = 1; copy_disk(image, disk) }
  :: d_step { faults < FAULTS && (!has_image || faults + 1 < FAULTS) -> restart(true) }
  :: d_step { faults < FAULTS && (!has_image || faults + 1 < FAULTS) -> restart(false) }
  :: d_step { faults < FAULTS && has_image -> copy_disk(disk, image); copy_disk(image, nothing); has_image = 0; restart(false) }
  /* A's log has brought the fork, B's tombstone came first, and it has nothing left to do. */
  :: d_step {
      faults == 0 && was_buried_first && exists[C] && disk.copy[C] != buried && !missed[A] ->
      bool counts_in_c = sound[C];
      assert(counts_in_c);
    }
  od;
}
