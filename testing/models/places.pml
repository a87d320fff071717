/* How a share that has no part gives its place up. See control/src/leader/shares/vacating.rs.
 *
 * One place, and two groups with a sealer each. A sealer may believe at any time that its group has the place. The first
 * leader is deposed at any moment, and goes on posting verbs. Each leader opens shares while it vacates. A leader that
 * stops anywhere is one that is not scheduled again.
 *
 * Checked: a sealed part lies in a live share of its own group, and the record has every live share.
 *
 * Faults: SEAL_INTO_SHUT, NO_SEARCH, SEARCH_FIRST, SAME_LIFE, FREE_FIRST, NO_TAKE.
 */
#ifndef ROUNDS
#define ROUNDS 2
#endif
#define FREE 0
#define LIVE 1
#define SHUT 2
#define VACANT 3
#define WORD(state, group, life) ((state) | (group) << 2 | (life) << 4)
#define STATE(it) ((it) & 3)
#define GROUP(it) ((it) >> 2 & 3)
#define LIFE(it) ((it) >> 4)
#define NEXT(it, state, group) WORD(state, group, LIFE(it) + 1)
#define IS_OPEN (STATE(word) == LIVE || STATE(word) == SHUT)

byte word = WORD(LIVE, 1, 0), holder = 1, leader;
byte opens = ROUNDS, shuts = ROUNDS, takes = ROUNDS;
bool is_claimed[3], is_full[3];

inline check() {
    assert(!IS_OPEN || GROUP(word) == holder);
    assert(!is_full[1] || IS_OPEN && GROUP(word) == 1);
    assert(!is_full[2] || IS_OPEN && GROUP(word) == 2)
}

inline cas(to) {
    has_won = word == seen;
    word = (has_won -> to : word);
    check()
}

proctype sealer(byte group) {
    do
    :: is_claimed[group] = true;
       if
#ifdef SEAL_INTO_SHUT
       :: IS_OPEN && GROUP(word) == group ->
#else
       :: STATE(word) == LIVE && GROUP(word) == group ->
#endif
           d_step { is_full[group] = true; check() }
       :: else
       fi;
       d_step { is_full[group] = false; is_claimed[group] = false }
    od
}

proctype opener(byte me) {
    byte group, seen;
    bool has_won;
    do
    :: atomic { opens && leader == me; opens--; if :: !holder -> select(group : 1 .. 2); holder = group :: else -> group = holder fi };
       seen = word;
       if
       :: leader == me && holder == group ->
           d_step {
               if
               :: STATE(seen) == FREE -> cas(NEXT(seen, LIVE, group))
               :: STATE(seen) == SHUT && GROUP(seen) == group -> cas(WORD(LIVE, group, LIFE(seen)))
               :: else
               fi
           }
       :: else
       fi;
       d_step { group = 0; seen = 0; has_won = 0 }
    od
}

proctype vacater(byte me) {
    byte seen;
    bool has_won, is_empty;
    do
    /* Step 1 */
    :: d_step { shuts && STATE(word) == LIVE; shuts--;
#ifdef SAME_LIFE
                word = WORD(SHUT, GROUP(word), LIFE(word))
#else
                word = NEXT(word, SHUT, GROUP(word))
#endif
       }
    /* Step 2 */
    ::
#ifdef SEARCH_FIRST
       is_empty = !is_claimed[1] && !is_claimed[2];
       d_step { STATE(word) == SHUT; seen = word };
#else
       d_step { STATE(word) == SHUT || STATE(word) == FREE && holder && takes; seen = word };
       is_empty = !is_claimed[1];
       is_empty = is_empty && !is_claimed[2];
#endif
#ifdef NO_SEARCH
       is_empty = true;
#endif
       d_step { if :: is_empty -> cas(NEXT(seen, VACANT, 0)) :: else fi; seen = 0; has_won = 0; is_empty = 0 }
    /* Steps 3 to 5 */
    :: d_step { takes && STATE(word) == VACANT; takes--;
#ifndef NO_TAKE
                word = NEXT(word, VACANT, 0);
#endif
                seen = word };
#ifdef FREE_FIRST
       d_step { cas(NEXT(seen, FREE, 0)) };
#endif
       d_step { leader == me; holder = 0; check() };
       d_step { cas(NEXT(seen, FREE, 0)); seen = 0; has_won = 0 }
    od
}

init {
    atomic { run sealer(1); run sealer(2); run opener(0); run vacater(0) };
    atomic { leader = 1; run opener(1); run vacater(1) }
}
