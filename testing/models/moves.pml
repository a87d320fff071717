/* One part moves from server 0 to server 2, while it is read and freed, its group ends, and leaders change.
   In a drain the part has one copy. With PAIR it is a root whose twin is on server 1, and server 0 is silent for
   as long as the scheduler likes. A process that is never scheduled again is dead, so a run without leaders is one
   without a majority. Each d_step is one verb or one commit. With LEFTOVER, a still earlier leader has left a moved_part.
   Any other macro takes a rule out; see `run`. */
#define EMPTY 0
#define FULL 1
#define TAKING 2
#ifdef PAIR
#define SOURCE 1
#define IS_PAIR true
#else
#define SOURCE 0
#define IS_PAIR false
#endif

/* Slots 0 and 1 are on those servers, and slots 2 and 3 on server 2. `good` says that the pages have the sealed bytes. */
byte state[4], stamp[4];
bool ours[4], good[4], marked[4];
#define SERVER(i) (i > 2 -> 2 : i)
#define HAS(i, s) (state[i] != EMPTY && stamp[i] == s)
#define WHOLE(i, s) (state[i] == FULL && stamp[i] == s)
#define CLEAR(i) state[i] = EMPTY; ours[i] = false; good[i] = false; marked[i] = false

/* A map is its revision, the hold, and the place that the index gives. */
#define MAP(revision, moving, i, s) ((revision) << 5 | (moving) << 4 | (i) << 2 | (s))
#define MOVING(m) ((m) >> 4 & 1)
#define SLOT(m) ((m) >> 2 & 3)
#define STAMP(m) ((m) & 3)
byte committed, stored[3], term;
#define PUBLISH(server, m) stored[server] = (m > stored[server] -> m : stored[server])
/* What a client asks of the server on which it has missed, marked or freed a part. */
#define UNMOVED(i, m) (!MOVING(m) && (stored[SERVER(i)] <= m || (stored[SERVER(i)] & 31) == (m & 31)))

bool free_begun, freed, ended, collected;

proctype leader() {
  byte own, m, i, s; bool bytes, mark;
#define LEADS (term == own)
#define COMMIT(moving, slot, st) d_step { LEADS; committed = MAP((committed >> 5) + 1, moving, slot, st); m = committed }
#define IS_GARBAGE(i) (ours[i] && !(SLOT(m) == i && STAMP(m) == stamp[i]))
#ifdef FREE_BY_SLOT
#define IS_TARGET(i, s) (state[i] == FULL)
#else
#define IS_TARGET(i, s) WHOLE(i, s)
#endif
#define DISCARD(i, s) PUBLISH(SERVER(i), m); \
  d_step { !(state[i] == TAKING && stamp[i] == s); if :: IS_TARGET(i, s) -> assert(ours[i]); CLEAR(i) :: else fi }
#ifdef UNCONFIRMED_SWEEP
#define CONFIRM skip
#else
#define CONFIRM LEADS
#endif
#define SWEEP(i) if :: d_step { IS_GARBAGE(i); s = stamp[i] }; CONFIRM; DISCARD(i, s); s = 0 :: !IS_GARBAGE(i) fi
  d_step { term++; own = term; m = committed }
#ifndef NO_SWEEP_FIRST
  SWEEP(0);
#endif
#ifdef ADOPT_MOVED_PART
  if :: SWEEP(2) :: skip fi;
#else
  SWEEP(2);
#endif
  if :: MOVING(m) -> COMMIT(0, SLOT(m), STAMP(m)) :: else fi;
  SLOT(m) == 0;

  /* 1. Copy. */
  d_step { WHOLE(SOURCE, 0); mark = marked[SOURCE] }
  bytes = good[SOURCE];
  d_step {
#ifndef SEAL_INTO_ENDED
    !ended &&
#endif
    (state[2] == EMPTY || state[3] == EMPTY);
#ifdef ADOPT_MOVED_PART
    i = (state[2] == EMPTY || ours[2] -> 2 : 3);
#else
    i = (state[2] == EMPTY -> 2 : 3);
#endif
    if :: state[i] == EMPTY -> stamp[i]++; state[i] = FULL; ours[i] = true; good[i] = bytes; marked[i] = mark :: else fi;
    s = stamp[i]; bytes = false
  }
  /* 2. Hold. */
#ifndef NO_HOLD
  COMMIT(1, 0, 0);
#endif
#ifndef UNPUBLISHED_HOLD
  PUBLISH(SOURCE, m);
#endif
  /* 3. Check. A moved part that fails is garbage. */
#if defined(MARK_PASSES)
  WHOLE(SOURCE, 0);
#elif !defined(NO_CHECK)
  WHOLE(SOURCE, 0) && marked[SOURCE] == mark;
#endif
  /* 4 and 5. Name and switch. */
#ifdef EARLY_RELEASE
  COMMIT(0, i, s);
#else
  COMMIT(1, i, s);
#endif
  /* 6 and 7. Free and let go. A silent server is swept when it is back. */
#ifdef PAIR
  COMMIT(0, i, s); DISCARD(0, 0)
#else
  DISCARD(0, 0); COMMIT(0, i, s)
#endif
}

/* It begins again whenever it likes, with the newest map or with its own. A claim of its own may be undone. */
proctype freer() {
  byte m;
#ifdef FREER_ASKS_NOBODY
#define ASK(i) skip
#else
#define ASK(i) if :: UNMOVED(i, m) :: else -> goto again fi
#endif
#define MARK(i, s) d_step { marked[i] = marked[i] || HAS(i, s) }; ASK(i)
#define FREE(i, s) if :: d_step { WHOLE(i, s); state[i] = TAKING }; \
                      if :: d_step { CLEAR(i) } :: state[i] = FULL; goto again fi \
                   :: !HAS(i, s) fi; ASK(i)
  free_begun = true;
again:
  if :: m = committed :: skip fi;
#ifdef PAIR
  MARK(1, 0); MARK(SLOT(m), STAMP(m)); FREE(1, 0);
#endif
  FREE(SLOT(m), STAMP(m));
  freed = true
}

/* It keeps a map for as long as it likes. Only the copy on a silent server outlasts a free, and only for an old map. */
proctype reader() {
  byte m, i, s; bool is_late, bytes;
  m = committed;
  atomic {
    if :: i = SLOT(m); s = STAMP(m) :: IS_PAIR -> i = 1 fi;
    is_late = freed && !(IS_PAIR && i == 0 && SLOT(committed) != 0)
  }
  bytes = good[i];
  if :: d_step { WHOLE(i, s) && !marked[i]; assert(bytes && !is_late) }
     :: d_step { !WHOLE(i, s) || marked[i]; bytes = false; is_late = false }
        d_step {
#ifndef READER_ASKS_NOBODY
          UNMOVED(i, m);
#endif
          /* It says `Gone`. */
          assert(free_begun || ended)
        }
        /* A moved part must not hide the mark for which it has said that, and by which a searcher finishes the free. */
        d_step {
          i == SOURCE && SLOT(m) == 0 && SLOT(committed) != 0 && marked[i] && !ended;
          assert(!WHOLE(SLOT(committed), STAMP(committed)) || marked[SLOT(committed)])
        }
  fi
}

/* Another parcel gets a slot that was freed, and the group ends. */
proctype others() {
#define REUSE(i) :: d_step { state[i] == EMPTY && stamp[i] == i / 2; stamp[i]++; state[i] = FULL }
#define END(i) d_step { state[i] != TAKING; if :: ours[i] -> CLEAR(i) :: else fi }
  if REUSE(SOURCE) REUSE(2)
  :: ended = true; END(0); END(1); END(2); END(3); collected = true
  fi
}

init {
  atomic {
    state[0] = FULL; ours[0] = true; good[0] = true;
    state[SOURCE] = FULL; ours[SOURCE] = true; good[SOURCE] = true;
#ifdef LEFTOVER
    state[2] = FULL; ours[2] = true; good[2] = true; stamp[2] = 1;
#endif
    run leader(); run leader(); run freer(); run reader(); run others()
  }
  d_step {
    assert(free_begun || ended || WHOLE(SLOT(committed), STAMP(committed)) && good[SLOT(committed)]);
    assert(!freed || !HAS(SLOT(committed), STAMP(committed)));
    assert(!collected || !ours[2] && !ours[3])
  }
}
