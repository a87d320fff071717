/* Pages that workers get at the claim, before their take is committed. See "An open take" in docs/protocol.md.
 *
 * There are two slots and two pages. One client takes, gives and resumes. A reclaimer may fence it at any
 * moment, as an eviction does, but closes its generation only when its workers have stopped. A rival sweeps
 * and takes, from a seat of its own or as the next client of the same seat. Every process may stall for ever
 * between any two verbs, and an unanswered CAS may land at any later time. Tickets are left out, so any slot
 * may be tried.
 *
 * Each of these options breaks one rule:
 *
 *   UNDO_WHEN_FENCED  a client that finds itself fenced undoes its open takes
 *   CLOSE_OPEN_TAKE   a resume closes the old generation while a take still has its tag
 *   TRUST_RESTORED    a resume does not notice that an open take is missing
 *   CARRY_ANY_TAG     a resume puts its tag on any take that has its seat's number
 *   GIVE_FIRST        a commit gives pages, and leaves their take open
 */

mtype = { EMPTY, FILLING, FULL, TAKING, LIVE, RESUMING, FENCED, CLOSED };

#define ELSEWHERE 99 /* the tag of the rival's own seat; any other tag is a generation of the client's seat */
#define BOTH 3       /* pages are the bits of a set */

/* The server's memory. */
mtype state[2] = FULL;
byte tag[2], batch[2];
mtype lease = LIVE;
byte generation = 1;
byte ledger;
byte named[2]; /* the newest record: the tag under which it names each slot, or zero */
mtype move[2];

/* The client's memory. */
byte ours = 1;
byte open[2]; /* the tag of each open take */
byte room[2]; /* the tag of each slot that is claimed for a give */
byte taken, leaving;

/* The commit that has been posted, and the carrying CAS that was never answered. */
byte commit_by, next_ledger, next_named[2];
mtype next_move[2];
bit has_won;
byte late_slot, late_from, late_to;

/* What no process can read. */
byte in_use, rivals, recovered;
bit is_valid = 1;   /* the workers' validity window is open */
bit is_restored, was_restored, is_refused;

#define is_committed(i) (named[i] != 0 && named[i] == tag[i] && move[i] == state[i])
#define is_closed(t) (t != ELSEWHERE && t != generation && (lease == LIVE || lease == CLOSED))
#define stock(i) ((state[i] == FULL || state[i] == TAKING && !is_committed(i) || \
                   state[i] == FILLING && is_committed(i)) -> batch[i] : 0)
#define is_conserved (stock(0) + stock(1) + ledger + recovered == BOTH && \
                      (stock(0) | stock(1) | ledger | recovered) == BOTH)
#define is_exposed(i) (state[i] == FULL || state[i] == TAKING && !is_committed(i) && is_closed(tag[i]))
#define used ((is_valid -> in_use : 0) | rivals)
#define is_exclusive (!(is_valid && (in_use & rivals)) && \
                      !(is_exposed(0) && (batch[0] & used)) && !(is_exposed(1) && (batch[1] & used)))

inline any_slot() { if :: i = 0 :: i = 1 fi }

inline untag(at, from, owner, to) {
  d_step { if :: state[at] == from && tag[at] == owner -> state[at] = to; tag[at] = 0 :: else fi }
}

inline finish(at, kind, owner) {
  if :: kind == TAKING -> untag(at, TAKING, owner, EMPTY) :: kind == FILLING -> untag(at, FILLING, owner, FULL) :: else fi
}

inline land_commit() {
  d_step {
    if
    :: commit_by == generation ->
       ledger = next_ledger; has_won = 1;
       named[0] = next_named[0]; move[0] = next_move[0]; named[1] = next_named[1]; move[1] = next_move[1]
    :: else
    fi;
    commit_by = 0
  }
}

/* Adds a slot's move to the record that is being written. */
inline note(at) {
  if
#ifdef GIVE_FIRST
  :: open[at] && room[1 - at] && leaving -> next_named[at] = 0; next_move[at] = 0
#endif
  :: open[at] -> next_named[at] = open[at]; next_move[at] = TAKING
  :: room[at] && leaving && (at == 0 || !room[0]) ->
     next_named[at] = room[at]; next_move[at] = FILLING; batch[at] = leaving; next_ledger = next_ledger & ~leaving
  :: else -> next_named[at] = 0; next_move[at] = 0
  fi
}

inline forget(at) {
  if
  :: next_move[at] == TAKING -> open[at] = 0
  :: next_move[at] == FILLING -> room[at] = 0; leaving = 0
  :: else
  fi
}

proctype client() {
  byte steps = 6, breaks = 2, i;

work:
  atomic { i = 0; if :: steps > 0 -> steps-- :: else -> goto end fi }
  if
  :: atomic { /* A claim wins, and the workers have its pages. */
       any_slot();
       if
       :: state[i] == FULL && !is_restored ->
          state[i] = TAKING; tag[i] = ours; open[i] = ours; taken = taken | batch[i]; in_use = in_use | batch[i]
       :: else
       fi
     }
  :: atomic { in_use -> if :: i = in_use & 1 :: i = in_use & 2 fi; leaving = leaving | i; in_use = in_use & ~i }
  :: atomic {
       any_slot();
       if :: state[i] == EMPTY && !is_restored -> state[i] = FILLING; tag[i] = ours; room[i] = ours :: else fi
     }
  :: atomic { !is_restored && (taken || leaving) -> next_ledger = ledger | taken; note(0); note(1); commit_by = ours }
     if
     :: land_commit()
     :: breaks > 0 -> goto resume
     fi;
     if
     :: has_won
     :: else ->
#ifdef UNDO_WHEN_FENCED
        untag(0, TAKING, open[0], FULL); untag(1, TAKING, open[1], FULL);
#endif
        goto end
     fi;
     d_step { forget(0); forget(1); taken = 0; has_won = 0 }
     finish(0, next_move[0], next_named[0]);
     finish(1, next_move[1], next_named[1])
  :: breaks > 0 -> goto resume
  :: atomic { /* The machine goes back to before an open take, and stays away until the workers have stopped. */
       breaks > 0 && !was_restored && open[0] == ours && ours == generation && lease == LIVE ->
       untag(0, TAKING, ours, FULL); is_restored = 1; was_restored = 1; is_valid = 0
     }
     goto resume
  fi;
  goto work;

resume:
  atomic {
    breaks--; i = 0;
    if :: generation == ours -> generation++; ours++; lease = RESUMING :: else -> goto end fi
  }
  if
  :: has_won ->
     d_step { forget(0); forget(1); taken = 0; has_won = 0 }
     finish(0, next_move[0], next_named[0]);
     finish(1, next_move[1], next_named[1])
  :: else
  fi;
  do
  :: i < 2 ->
     atomic { untag(i, FILLING, room[i], EMPTY); room[i] = 0 }
     if
#ifdef CLOSE_OPEN_TAKE
     :: i++
#endif
     :: atomic { open[i] == 0 || open[i] == ours -> i++ }
     :: atomic { open[i] && open[i] != ours && breaks > 0 -> late_slot = i; late_from = open[i]; late_to = ours }
        goto resume
     :: atomic {
          open[i] && open[i] != ours ->
          if
          :: state[i] == TAKING && tag[i] == open[i] -> tag[i] = ours; open[i] = ours
#ifdef CARRY_ANY_TAG
          :: state[i] == TAKING && tag[i] != open[i] && tag[i] != ELSEWHERE -> open[i] = tag[i]
#else
          :: state[i] == TAKING && tag[i] > open[i] && tag[i] < ours -> open[i] = tag[i]
#endif
          :: else ->
#ifdef TRUST_RESTORED
             open[i] = ours
#else
             /* Only restored memory may be refused. */
             is_refused = (generation == ours); assert(!is_refused || was_restored); goto end
#endif
          fi
        }
     fi
  :: else -> break
  od;
  atomic { if :: generation == ours -> lease = LIVE; is_valid = 1; is_restored = 0 :: else -> goto end fi }
  goto work;
end:
  skip
}

/* Verbs of a broken session. */
proctype network() {
end:
  do
  :: atomic { commit_by && commit_by != ours -> commit_by = 0 }
  :: atomic { commit_by && client@resume -> land_commit() }
  :: d_step {
       late_to ->
       if :: state[late_slot] == TAKING && tag[late_slot] == late_from -> tag[late_slot] = late_to :: else fi;
       late_slot = 0; late_from = 0; late_to = 0
     }
  od
}

proctype reclaimer() {
  d_step { generation++; lease = FENCED }
  is_valid = 0;
  finish(0, move[0], named[0]);
  finish(1, move[1], named[1]);
  d_step { lease = CLOSED; recovered = ledger; ledger = 0 }
}

proctype rival() {
  byte own = ELSEWHERE, i, seen;
end:
  do
  :: atomic { lease == CLOSED && own == ELSEWHERE -> generation++; lease = LIVE; own = generation }
  :: atomic { any_slot(); if :: state[i] == TAKING -> seen = tag[i] :: else -> i = 0 fi }
     if :: seen && is_closed(seen) -> untag(i, TAKING, seen, FULL) :: else fi;
     d_step { i = 0; seen = 0 }
  :: atomic {
       !rivals && !is_refused -> any_slot();
       if :: state[i] == FULL -> state[i] = TAKING; tag[i] = own; rivals = batch[i] :: else fi;
       i = 0
     }
  od
}

init {
  atomic { batch[0] = 1; batch[1] = 2; run client(); run network(); run reclaimer(); run rival() }
  atomic { !is_exclusive || !is_conserved && !was_restored -> assert(false) }
}
