/* A batch that a worker claims on its own thread. See "An errand" in docs/protocol.md.
 *
 * There is one slot, which is filled once. A driver lends its kit, recalls it, takes the batch itself, commits and
 * resumes. Workers run errands, and may stall for ever between any two steps. A posted claim may land at any later
 * time, even after its session has ended. A rival sweeps, takes the batch, and may die with it. open_takes.pml
 * has fences, gives and restores, which treat an adopted claim as any other open take.
 *
 * Each of these options breaks one rule:
 *
 *   KEEP_CANCELLED   a worker keeps its pages although the driver has cancelled its errand
 *   UNPUBLISHED      a worker claims without naming its slot first
 *   UNDO_ONCE        the driver forgets a cancelled claim after one undo
 *   UNDO_OWN_TAKE    the driver undoes a cancelled claim although it has taken that batch itself
 *   RESUME_LENT      the driver resumes without recalling its kit
 *   TAKE_ADOPTED     another worker takes the rest of the batch although the driver has adopted it
 */

mtype = { EMPTY, FULL, TAKING, HOME, ARMED, OUT, CLAIMING, CANCELLED, WON, BACK };

#define RIVAL 99

/* The server's memory. */
mtype state = FULL;
byte tag, generation = 1;

/* The cell, the kit, and the claim that is in the network. */
mtype cell = HOME;
byte kit_tag, posted;
bit has_claimed, has_won;

/* The driver's memory: the tags of its open take and of the claim in doubt. */
byte open, doubt;
bit is_home = 1;

/* How many holders the batch has. */
byte holders;

/* Whether the cell's word says that the rest of an errand's batch is left, and how many have got that rest. */
bit is_left;
byte heirs;

inline undo(owner) { d_step { if :: state == TAKING && tag == owner -> state = FULL; tag = 0 :: else fi } }

inline recall() {
  d_step {
    if
    :: cell == OUT -> cell = CANCELLED
    :: cell == CLAIMING -> cell = CANCELLED; doubt = kit_tag
    :: cell == CANCELLED
    :: else ->
       if :: cell == WON -> open = kit_tag; heirs = heirs + is_left
       :: cell != WON && has_claimed -> doubt = kit_tag :: else fi;
       cell = HOME; has_claimed = 0; is_home = 1
    fi
  }
}

proctype driver() {
  bit is_last;
end:
  do
  :: atomic { is_home && !doubt && !posted -> kit_tag = generation; is_home = 0; cell = ARMED }
     if
     :: recall()
#ifdef RESUME_LENT
     :: generation < 3 -> generation++
#endif
     fi
  :: recall()
  :: atomic {
       doubt ->
#ifdef UNDO_ONCE
       is_last = 1
#else
       is_last = (is_home && !posted)
#endif
     }
#ifdef UNDO_OWN_TAKE
     undo(doubt);
#else
     if :: open != doubt -> undo(doubt) :: else fi;
#endif
     d_step { if :: is_last -> doubt = 0 :: else fi; is_last = 0 }
  :: atomic { state == FULL -> state = TAKING; tag = generation; open = generation; holders++ }
  :: atomic { open -> assert(state == TAKING && tag == open); state = EMPTY; tag = 0; open = 0 }
  :: atomic { /* A resume carries the open take over, and closes the old generation. */
       generation < 3 -> generation++; doubt = 0;
       if :: open -> assert(state == TAKING && tag == open); tag = generation; open = generation :: else fi
     }
  od
}

proctype worker() {
end:
  do
  :: atomic { cell == ARMED -> cell = OUT }
#ifndef UNPUBLISHED
     atomic { if :: cell == OUT -> cell = CLAIMING :: else -> goto leave fi }
#endif
     atomic { posted = kit_tag; has_claimed = 1; has_won = 0 }
     if
     :: atomic { !posted && !has_won -> has_claimed = 0 }
     :: !posted && has_won ->
        atomic {
          if
#if defined(KEEP_CANCELLED)
          :: cell == CANCELLED -> cell = WON; holders++; goto end
#elif defined(UNPUBLISHED)
          :: cell == OUT -> cell = WON; holders++; goto end
#endif
          :: cell == CLAIMING -> cell = WON; holders++; is_left = 1; goto end
          :: else
          fi
        }
     :: skip /* Its patience has ended. */
     fi;
leave:
     cell = BACK
  od
}

proctype other_worker() {
end:
  cell == WON;
#ifdef TAKE_ADOPTED
  atomic { is_left = 0; heirs++ }
#else
  atomic { if :: cell == WON -> assert(state == TAKING && tag == generation); is_left = 0; heirs++ :: else fi }
#endif
}

proctype network() {
end:
  do
  :: d_step { posted -> if :: state == FULL -> state = TAKING; tag = posted; has_won = 1 :: else fi; posted = 0 }
  od
}

proctype rival() {
end:
  do
  :: atomic { state == TAKING && tag < generation -> state = FULL; tag = 0 }
  :: atomic { state == FULL -> state = TAKING; tag = RIVAL; holders++ }
  :: atomic { tag == RIVAL -> state = FULL; tag = 0; holders-- }
  od
}

/* No sweep may undo this claim, so the driver must know of it, or be about to by its next recall. */
#define is_hidden (state == TAKING && tag == generation && open != tag && doubt != tag && \
                   cell != CLAIMING && cell != WON && cell != BACK && !is_unpublished)
#ifdef UNPUBLISHED
#define is_unpublished (cell == OUT)
#else
#define is_unpublished 0
#endif

init {
  atomic { run driver(); run worker(); run other_worker(); run network(); run rival() }
  atomic { holders > 1 || heirs > 1 || holders && state == FULL || is_hidden -> assert(false) }
}
