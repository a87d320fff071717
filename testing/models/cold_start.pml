/* The cold start of three wardens, and the growth of their list from one to three. See crates/warden/src/seeker.rs.
 *
 * The wardens begin with empty disks. Any message may be lost, so every cut is covered. Raft within one era is taken as
 * correct: a commit is one step of a leader and a majority. Any set of wardens may restart, each with the pool file that it
 * first had. Once, after three wardens have confirmed a commit, a disk goes back or is emptied.
 *
 * A cold start may have reached no server. There are three, and a commit is confirmed only if two of them have no later
 * list, and get the leader's. That stands for the marks, which rebuild.pml has in full.
 *
 * Checked: each commit extends all commits before it, in the same history.
 *
 * Faults: MAJORITY, ANY_LOG, IGNORE_OUTBIDDING, PROMISE_AS_MEMBER, FOUNDER_ALONE, and with GROWS also NO_MARKS, ONE_MARK and
 * ERA_BEFORE_EPOCH. With GROWS and BLANK_SERVERS the model fails too, which is a limit that docs/wardens.md states.
 */
#ifndef GROWS
#define GROWS 0               /* With 1, the first list has only warden 0, and the others' pool files have the second. */
#endif
#ifndef BIDS
#define BIDS 3
#endif
#ifndef RESTARTS
#define RESTARTS 2
#endif
#define COMMITS 2

#define ALL 7
#define BIT(w) (1 << (w))
#define HAS(set, w) ((set) >> (w) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2))
#define LIST(epoch) (epoch -> ALL : 1)
#define FILE(w) (!GROWS || w)
#ifdef ERA_BEFORE_EPOCH
#define RANK(w) (64 * disk[w].era + 16 * disk[w].commits)
#else
#define RANK(w) (1024 * disk[w].epoch + 64 * disk[w].era + 16 * disk[w].commits)
#endif

/* Era 0 is an empty disk. `commits` counts the confirmed commits in the log. `wanted` is the latest list's epoch. */
typedef Disk { byte history, era, commits, voters, promised; bit epoch, wanted };
Disk disk[3], backup;
byte maps;                    /* the servers whose map has the list of epoch 1 */
byte named[3];                /* the bid whose era names this warden's present run as a voter */
byte lasting[3];              /* for each candidate, the runs that have promised it and still last */
byte members;                 /* the wardens that are not waiting */
bit has_lost, are_three;
byte bids, restarts;
byte history, commits;        /* what clients have been told */
hidden byte i, j;

inline copy_log(to, from) {
    to.history = from.history; to.era = from.era; to.epoch = from.epoch; to.commits = from.commits; to.voters = from.voters
}

/* Raft elects only a voter that has every commit of its era. */
#define PEER(w, step) (named[(w + step) % 3] == named[w])
#define AHEAD(w, step) (PEER(w, step) && HAS(members, (w + step) % 3) && RANK((w + step) % 3) > RANK(w))
#define LEADS(w) (named[w] && HAS(members, w) && !AHEAD(w, 1) && !AHEAD(w, 2) && \
    (COUNT(disk[w].voters) == 1 || PEER(w, 1) || PEER(w, 2)))

#ifdef PROMISE_AS_MEMBER
#define MAY_PROMISE(w) (disk[w].promised < era && disk[w].wanted == epoch)
#define NEW_RUN(w) skip
#else
#define MAY_PROMISE(w) (disk[w].promised < era && disk[w].wanted == epoch && !HAS(members, w))
#define NEW_RUN(w) named[w] = 0
#endif

inline ask(w) {
    if
    :: HAS(LIST(epoch), w) && MAY_PROMISE(w) ->
        NEW_RUN(w); disk[w].promised = era; answered = answered | BIT(w);
        for (i : 0 .. 2) { lasting[i] = (i == me -> lasting[i] | BIT(w) : lasting[i] & ~BIT(w)) }
#ifndef ANY_LOG
        is_behind = is_behind || RANK(w) > RANK(me);
#endif
    :: w != me || !MAY_PROMISE(w)
    fi
}

active [3] proctype candidate() {
    byte me = _pid, bid, era, answered; bit epoch, is_behind;
    disk[me].wanted = disk[me].wanted || FILE(me);
end: do
    :: atomic { bids < BIDS && !HAS(members, me) && disk[me].wanted >= FILE(me) ->
            bids++; bid = bids; epoch = disk[me].wanted;
            /* Any era above its own will do, since a warden that has promised a higher one refuses. */
            era = (disk[me].promised > disk[me].era -> disk[me].promised : disk[me].era) + 1;
            if :: era < bid -> era = bid :: skip fi;
            ask(me) };                                                         /* Cold start 3 */
        atomic { ask((me + 1) % 3) };
        atomic { ask((me + 2) % 3) };
        atomic {                                                               /* Cold start 4 */
#ifdef MAJORITY
            answered = (COUNT(answered) == 2 -> ALL : answered);
#endif
#ifndef IGNORE_OUTBIDDING
            is_behind = is_behind || disk[me].promised != era || !HAS(lasting[me], me);
#endif
            if
            :: !is_behind && !HAS(members, me) && answered == LIST(epoch) ->
                disk[me].history = (disk[me].era -> disk[me].history : bid);
                disk[me].era = era; disk[me].epoch = epoch;
#ifdef FOUNDER_ALONE
                disk[me].voters = BIT(me);
#else
                disk[me].voters = LIST(epoch);
#endif
                members = members | BIT(me);
                for (i : 0 .. 2) {
                    named[i] = (i == me || HAS(disk[me].voters & lasting[me], i) -> bid : named[i])
                }
            :: else
            fi;
            bid = 0; era = 0; epoch = 0; answered = 0; is_behind = 0; lasting[me] = 0 }
    od
}

/* The servers that store the mark of a commit. The leaders of the two lists share only one. */
#if defined NO_MARKS
#define MARKED(w) 0
#elif defined ONE_MARK
#define MARKED(w) (disk[w].epoch -> 1 : 4)
#else
#define MARKED(w) (disk[w].epoch -> 3 : 6)
#endif
#define MAY_COMMIT(w) (LEADS(w) && (disk[w].epoch || !(maps & MARKED(w))))

active [3] proctype leader() {
    byte me = _pid - 3;
end: do
    :: atomic { MAY_COMMIT(me) && commits < COMMITS ->                         /* a client's commit */
        assert(disk[me].commits == commits && (!history || history == disk[me].history));
        history = disk[me].history; commits++; disk[me].commits++;
        maps = maps | (disk[me].epoch -> MARKED(me) : 0); are_three = disk[me].epoch;
        if                                                                     /* It reaches one other voter, if it needs one. */
        :: COUNT(disk[me].voters) == 1
        :: else ->
            if
            :: PEER(me, 1) -> j = (me + 1) % 3
            :: PEER(me, 2) -> j = (me + 2) % 3
            fi;
            copy_log(disk[j], disk[me]); members = members | BIT(j)
        fi }
    :: atomic { MAY_COMMIT(me) && commits == COMMITS && disk[me].commits != commits -> assert(false) }
    od
}

inline restart(set) {
    members = members & ~set;
    for (i : 0 .. 2) { named[i] = (HAS(set, i) -> 0 : named[i]); lasting[i] = lasting[i] & ~set }
}

active proctype fate() {
    byte set; Disk nothing;
end: do
    :: atomic { restarts < RESTARTS && members -> restarts++; select (set : 1 .. 7); restart(set); set = 0 }
    /* Warden 0 hears of the second list, from an operator, a warden or a map. Its era may last for any time after that. */
    :: atomic { GROWS && !disk[0].wanted -> disk[0].wanted = 1 }
    :: atomic { !backup.era && disk[0].era && !has_lost -> copy_log(backup, disk[0]) }
#ifdef BLANK_SERVERS
    :: maps = 0
#endif
    :: atomic { !has_lost && are_three ->
        has_lost = 1;
        if
        :: backup.era -> set = 0; copy_log(disk[0], backup)
        :: select (set : 0 .. 2); copy_log(disk[set], nothing)
        fi;
        copy_log(backup, nothing);
        disk[set].promised = disk[set].era; disk[set].wanted = FILE(set) || disk[set].epoch;
        set = BIT(set); restart(set); set = 0 }
    od
}
