/* Enrolment and the cold start of three wardens, on three servers. See crates/warden/src/seeker.rs.
 *
 * The wardens begin with empty disks and empty rolls. Any message may be lost, so every cut is
 * covered. Raft within one era is taken as correct: a commit is one step of a leader and a majority.
 * Any set of wardens may restart. Once, either a disk goes back or is emptied while three wardens
 * vote, or all servers lose their memory.
 *
 * Checked: each commit extends all commits before it, in the same history.
 *
 * Faults: NO_CARD, READ_BEFORE_CARD, ONE_SERVER, IGNORE_ROLLS, MAJORITY, ANY_LOG, FORGET_CANDIDATES,
 * IGNORE_OUTBIDDING, PROMISE_AS_MEMBER, FOUNDER_ALONE, VOTE_BEFORE_CARD. With BOTH_LOSSES the model
 * fails too, which is a limit that docs/wardens.md states.
 */
#ifndef FOUNDED
#define FOUNDED 0             /* With 1, warden 0 leads alone from the start. */
#endif
#ifndef BIDS
#define BIDS 2
#endif
#ifndef RESTARTS
#define RESTARTS 2
#endif
#define COMMITS 2

#define ALL 7
#define BIT(w) (1 << (w))
#define HAS(set, w) ((set) >> (w) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2))
#define RANK(w) (64 * disk[w].era + 16 * disk[w].commits + disk[w].entries)

/* Era 0 is an empty disk. `commits` counts the confirmed commits in the log. */
typedef Disk { byte history, era, entries, commits, voters, promised, candidates };
Disk disk[3], backup;
byte roll[3];                 /* the voters' cards on each server */
byte named[3];                /* the bid whose era names this warden's present run as a voter */
byte members;                 /* the wardens that are not waiting */
bit are_blank, has_lost, have_grown;
byte bids, restarts, first;   /* `first` had the disk that `backup` is a copy of */
byte history, commits;        /* what clients have been told */
hidden byte i, j;

inline copy_log(to, from) {
    to.history = from.history; to.era = from.era; to.entries = from.entries;
    to.commits = from.commits; to.voters = from.voters; to.candidates = 0
}

/* A leader's next entry reaches one other voter, if it needs one. */
inline replicate(leader) {
    disk[leader].entries++;
    if
    :: COUNT(disk[leader].voters) == 1
    :: else ->
        if
        :: named[(leader + 1) % 3] == named[leader] -> j = (leader + 1) % 3
        :: named[(leader + 2) % 3] == named[leader] -> j = (leader + 2) % 3
        fi;
        copy_log(disk[j], disk[leader]); members = members | BIT(j)
    fi
}

/* Raft elects only a voter that has every commit of its era. */
#define PEER(w, step) (named[(w + step) % 3] == named[w])
#define AHEAD(w, step) (PEER(w, step) && HAS(members, (w + step) % 3) && RANK((w + step) % 3) > RANK(w))
#define LEADS(w) (named[w] && HAS(members & disk[w].voters, w) && !AHEAD(w, 1) && !AHEAD(w, 2) && \
    (COUNT(disk[w].voters) == 1 || PEER(w, 1) || PEER(w, 2)))

/* The servers that a warden reaches. */
inline reach() {
#ifdef ONE_SERVER
    servers = BIT(me)
#else
    servers = ALL - BIT(me)
#endif
}

inline post(cards) {
    for (i : 0 .. 2) { roll[i] = roll[i] | (HAS(servers, i) && !are_blank -> cards : 0) }
}

inline read() {
#ifndef IGNORE_ROLLS
    for (i : 0 .. 2) { required = required | (HAS(servers, i) -> roll[i] : 0) }
#endif
    skip
}

#ifdef PROMISE_AS_MEMBER
#define MAY_PROMISE(w) (disk[w].promised < era)
#define NEW_RUN(w) skip
#else
#define MAY_PROMISE(w) (disk[w].promised < era && !HAS(members, w))
#define NEW_RUN(w) named[w] = 0
#endif

inline ask(w) {
    if
    :: MAY_PROMISE(w) ->
#ifndef FORGET_CANDIDATES
        required = required | (disk[w].promised > disk[me].era -> disk[w].candidates : 0);
#endif
        NEW_RUN(w); disk[w].promised = era; disk[w].candidates = disk[w].candidates | BIT(me);
        answered = answered | BIT(w); lasting[me] = lasting[me] | BIT(w);
        for (i : 0 .. 2) { lasting[i] = (i == me -> lasting[i] : lasting[i] & ~BIT(w)) }
#ifndef ANY_LOG
        is_behind = is_behind || RANK(w) > RANK(me);
#endif
    :: w != me || !MAY_PROMISE(w)
    fi
}

byte lasting[3];              /* for each candidate, the runs that have promised it and still last */

active [3] proctype candidate() {
    byte me = _pid, bid, servers, era, required, answered; bit is_behind;
    reach();
end: do
    :: atomic { bids >= FOUNDED && bids < FOUNDED + BIDS &&
            !HAS(members, me) && (disk[me].era || !are_blank) && (bids || !me) ->
            bids++; bid = bids;
#if defined READ_BEFORE_CARD
            read() };
        atomic { post(BIT(me));
#else
#ifndef NO_CARD
            post(BIT(me));                                                     /* Cold start 1 */
#endif
            skip };
        atomic { read();                                                       /* Cold start 2 */
#endif
            is_behind = are_blank && !disk[me].era;
            /* Any era above its own will do, since a warden that has promised a higher one refuses. */
            era = (disk[me].promised > disk[me].era -> disk[me].promised : disk[me].era) + 1;
            if :: era < bid -> era = bid :: skip fi;
            ask(me) };                                                         /* Cold start 3 */
        atomic { ask((me + 1) % 3) };
        atomic { ask((me + 2) % 3) };
        atomic {                                                               /* Cold start 4 */
            required = required | disk[me].voters | BIT(me);
#ifdef MAJORITY
            required = (2 * COUNT(required & answered) > COUNT(required) -> required & answered : required);
#endif
#ifndef IGNORE_OUTBIDDING
            is_behind = is_behind || disk[me].promised != era || !HAS(lasting[me], me);
#endif
            if
            :: !is_behind && !HAS(members, me) && (required & ~answered) == 0 ->
                disk[me].history = (disk[me].era -> disk[me].history : bid);
                disk[me].era = era; disk[me].entries = 0; disk[me].candidates = 0;
#ifdef FOUNDER_ALONE
                disk[me].voters = BIT(me);
#else
                disk[me].voters = (required == ALL -> ALL : BIT(me));
#endif
                members = members | BIT(me);
                for (i : 0 .. 2) {
                    named[i] = (i == me || HAS(disk[me].voters & lasting[me], i) -> bid : named[i])
                }
            :: else
            fi;
            bid = 0; era = 0; required = 0; answered = 0; is_behind = 0; lasting[me] = 0 }
    od
}

active [3] proctype leader() {
    byte me = _pid - 3, servers;
    reach();
end: do
    :: atomic { LEADS(me) && commits < COMMITS ->                              /* a client's commit */
        assert(disk[me].commits == commits && (!history || history == disk[me].history));
        history = disk[me].history; commits++; disk[me].commits++; replicate(me) }
    :: atomic { LEADS(me) && commits == COMMITS && disk[me].commits != commits -> assert(false) }
    :: atomic { LEADS(me) && disk[me].voters != ALL && !HAS(members, (me + 1) % 3) ->
        /* A standby enrols, and stores its admission before the leader does. */
        j = (me + 1) % 3; copy_log(disk[j], disk[me]); disk[j].entries++; members = members | BIT(j) }
    :: atomic { LEADS(me) && disk[me].voters != ALL && !have_grown && !are_blank &&
            !named[(me + 1) % 3] && !named[(me + 2) % 3] ->                    /* two standbys become voters */
#ifndef VOTE_BEFORE_CARD
        post(ALL);
#endif
        have_grown = 1; first = me; copy_log(backup, disk[me]); members = ALL; disk[me].entries++;
        for (i : 0 .. 2) { copy_log(disk[i], disk[me]); named[i] = named[me] }
        disk[me].voters = ALL; replicate(me) }
    od
}

inline restart(set) {
    members = members & ~set;
    for (i : 0 .. 2) { named[i] = (HAS(set, i) -> 0 : named[i]); lasting[i] = lasting[i] & ~set }
}

#ifdef BOTH_LOSSES
#define MAY_LOSE(loss) (!loss)
#else
#define MAY_LOSE(loss) (!has_lost && !are_blank)
#endif

active proctype fate() {
    byte set; Disk nothing;
#if FOUNDED
    atomic {
        bids = 1; members = 1; named[0] = 1; roll[1] = 1; roll[2] = 1;
        disk[0].history = 1; disk[0].era = 1; disk[0].promised = 1; disk[0].voters = 1 };
#endif
end: do
    :: atomic { restarts < RESTARTS && members -> restarts++; select (set : 1 .. 7); restart(set); set = 0 }
    :: atomic { MAY_LOSE(are_blank) && commits -> are_blank = 1; for (i : 0 .. 2) { roll[i] = 0 } }
    :: atomic { MAY_LOSE(has_lost) && have_grown ->
        has_lost = 1;
        if
        :: set = first; copy_log(disk[set], backup)
        :: select (set : 0 .. 2); copy_log(disk[set], nothing)
        fi;
        disk[set].promised = disk[set].era; set = BIT(set); restart(set); set = 0 }
    od
}
