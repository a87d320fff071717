/* The verdict on a seat that is not renewed. See lease/detector/{verdicts,hearing,observation}.rs.
 *
 * There are three voters, one client and its server, and time passes in steps. Warden 0 is the one that fences. In each
 * step the client renews, or pleads with any set of the wardens, or does nothing. The server has outages. Wardens pause,
 * restart, and are replaced by new ones. The client's connections are reset, or closed by a relay, and the client may end.
 * Its machine's FINs reach any set of the wardens. With FALSE_FIN, wardens also see FINs of a client that lives.
 *
 * Checked, for the moment at which a successful poll began:
 * - the client has not renewed for SAFE steps;
 * - it has ended, or else a whole LEASE has passed since most wardens heard a plea, and both the server and most
 *   wardens have been running for a whole LEASE since the last renewal;
 * - with FALSE_FIN, a client that lives may be fenced early, but not if it has renewed since the last FIN.
 *
 * Faults: ONE_WARDEN, SLOW_POLL_COUNTS, OUTAGE_COUNTS, PAUSE_COUNTS, NEW_VOTER_VOTES_AT_ONCE,
 * ANY_CLOSE_IS_AN_END, END_NEEDS_NO_WAIT, END_OUTLASTS_A_RENEWAL.
 */
#define SAFE 1
#define LEASE 2
#define MOST 3                 /* Counts stop here. */
#define UP(count) count = (count < MOST -> count + 1 : MOST)
#define IN(set, w) (set >> w & 1)

/* What the wardens know. */
byte unrenewed;                /* warden 0's count of the time in which it has read the server */
byte silence[3];
byte ended;                    /* the wardens that have seen the client's end */
byte paused;                   /* the wardens that do not run in this step */
byte took = MOST;              /* the age of the poll */

/* What is true. */
byte since_renewal, up_since_renewal, run_since_renewal, since_plea;
bool is_dead, is_up = true, has_renewed_since_fin = true;
hidden byte w;

inline choose(set) {
    if :: set = 0 :: set = 1 :: set = 2 :: set = 3 :: set = 4 :: set = 5 :: set = 6 :: set = 7 fi
}

inline pass_time() {
    since_renewal = SAFE; UP(since_plea); UP(took);
    if :: paused != 6 -> UP(run_since_renewal) :: else fi;
    if :: is_up -> UP(up_since_renewal); UP(unrenewed)
#ifdef OUTAGE_COUNTS
       :: else -> UP(unrenewed)
#else
       :: else
#endif
    fi;
    for (w : 0 .. 2) {
#ifndef PAUSE_COUNTS
        if :: IN(paused, w) :: else -> UP(silence[w]) fi
#else
        UP(silence[w])
#endif
    }
}

inline hear(set) {
    for (w : 0 .. 2) { silence[w] = (IN(set, w) -> 0 : silence[w]) };
    ended = ended & ~set
}

active proctype world() {
    byte set;
    do
    :: atomic {
        if :: paused = 0 :: paused = 2 :: paused = 6 fi;
        if :: is_up = true :: is_up = false fi;
        pass_time();
        if
        :: !is_dead && is_up ->
            /* A poll asks only about the time since the last renewal. */
            since_renewal = 0; up_since_renewal = 0; run_since_renewal = 0;
            unrenewed = 0; has_renewed_since_fin = true;
            for (w : 0 .. 2) { silence[w] = 0 }
#ifndef END_OUTLASTS_A_RENEWAL
            ; ended = 0
#endif
        :: !is_dead ->
            choose(set);
            set = set & ~paused;
            since_plea = (set == 3 || set >= 5 -> 0 : since_plea);
            hear(set)
        :: skip
        fi;
        set = 0; paused = 0; is_up = true }
    :: atomic { !is_dead -> is_dead = true; choose(set); ended = ended | set; set = 0 }
#if defined(FALSE_FIN) || defined(ANY_CLOSE_IS_AN_END)
    :: atomic { !is_dead -> choose(set); ended = ended | set; set = 0; has_renewed_since_fin = false }
#endif
    :: atomic {
        /* A restart, or a new warden that the client has never reached. */
        if :: set = 1 :: set = 2 fi;
        ended = ended & ~(1 << set);
#ifdef NEW_VOTER_VOTES_AT_ONCE
        silence[set] = MOST;
#else
        silence[set] = 0;
#endif
        set = 0 }
    od
}

#ifdef SLOW_POLL_COUNTS
#define COUNTED(w) silence[w]
#else
#define COUNTED(w) (silence[w] - took)
#endif
#ifdef END_NEEDS_NO_WAIT
#define WAIT 0
#else
#define WAIT SAFE
#endif
#define AGREES(w) (says_ended -> IN(ended, w) && COUNTED(w) >= WAIT : COUNTED(w) >= LEASE)

active proctype fencer() {
    bool says_ended, is_right;
    byte ayes;
    atomic {
        unrenewed >= WAIT && silence[0] >= WAIT;
        if :: says_ended = true :: unrenewed >= LEASE fi;
        is_right = since_renewal >= SAFE && (is_dead
            || since_plea >= LEASE && up_since_renewal >= LEASE && run_since_renewal >= LEASE
#ifdef FALSE_FIN
            || says_ended && !has_renewed_since_fin
#endif
        );
        took = 0;
        ayes = AGREES(0)
    };
    /* An end that a voter sees while the poll is under way is as good as an earlier one. */
    atomic { if :: took < MOST -> ayes = ayes + AGREES(1) :: skip fi };
    atomic { if :: took < MOST -> ayes = ayes + AGREES(2) :: skip fi;
             is_right = is_right || says_ended && since_renewal >= SAFE && (is_dead
#ifdef FALSE_FIN
                 || !has_renewed_since_fin
#endif
             ) };
#ifdef ONE_WARDEN
    assert(ayes < 1 || is_right)
#else
    assert(ayes < 2 || is_right)
#endif
}
