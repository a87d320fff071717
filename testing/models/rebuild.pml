/* Wardens whose log is current, or who commit nothing until an operator has it rebuilt
 * from the servers. journal/712-a-model-of-the-plain-cold-start.md states its rules.
 *
 * The wardens are one process. Each commit has an id of its own, and a log is the set of its commits' ids. The disks go
 * back to a snapshot, with or without a sign of that, or are copied or emptied. Servers lose their memory at any time,
 * and any set of them is silent at a cold start. There is one group's name, and each open share has a confirmed parcel.
 *
 * Checked:
 * 1. A log that the marks prove has every confirmed commit.
 * 2. No share is collected that the log has only forgotten.
 * 3. A list is complete or has an error. The one excuse is a group that disks have forgotten without a sign, while half
 *    of the servers have lost their marks. A rebuilt log has no excuse.
 * 4. Undoubted disks that have not gone back need no operator if every server answers, or if half of them are blank.
 *
 * Faults: ONE_MARK, HALF_IS_PROOF, FORMAT_LEAVES_A_MARK, OPEN_UNMARKED, NO_OWN_MARK, AHEAD_BY_INDEX, USE_THE_AHEAD,
 * IGNORE_DOUBT, ANY_ANSWER_IS_ENOUGH, ALL_MUST_BE_BLANK, GUESS_FLAGS_NOTHING, MERGE_SKIPS_SHARES, MERGE_SKIPS_THE_SILENT,
 * NAMES_ONLY_IF_AHEAD, NAMES_IGNORE_REGIONS, NAMES_IGNORE_A_GUESS.
 */
#ifndef N
#define N 3
#endif
#ifndef COMMITS
#define COMMITS 2
#endif
#define BIT(at) (1 << (at))

typedef Log {
    byte ids = 2, tip = 1;    /* Commit 1 has made the pool. */
    byte shares;              /* the servers on which the group has one */
    bit is_flagged;           /* The group is partly lost, or would be if it were made. */
    bit has_guessed           /* It has gone on without a proof. */
};
Log disk, snapshot;
bit is_doubted, is_running = 1;
byte issued = 1;

byte region[N] = 1;           /* the commit that has recorded its format, or zero if it is blank */
byte mark[N] = 1;             /* A format leaves zero. */
byte opened;                  /* the servers that have a share */
byte formatting[N];           /* the region that this leader is about to make */

/* Only the checks read these. */
byte confirmed = 2, parcels;
bit is_any_lost, is_excused, has_gone_back;

#ifdef AHEAD_BY_INDEX
#define HAS(id) (id <= disk.tip)
#else
#define HAS(id) (!(id) || disk.ids & BIT(id))
#endif
#define IS_AHEAD(at) (!HAS(mark[at]) || !HAS(region[at]))
#define HAS_GROUP (disk.shares || disk.is_flagged)
#define MAY_COMMIT (issued <= COMMITS)
#ifdef USE_THE_AHEAD
#define IS_USABLE(at) region[at]
#else
#define IS_USABLE(at) (region[at] && !IS_AHEAD(at))
#endif
hidden byte i, count, unheard, marked, unmarked, blank, ahead, changed;

inline copy(to, from) {
    to.ids = from.ids; to.tip = from.tip; to.shares = from.shares;
    to.is_flagged = from.is_flagged; to.has_guessed = from.has_guessed
}

inline commit() {
    issued++;
    disk.tip = issued; disk.ids = disk.ids | BIT(issued)
}

inline stop() {
    is_running = 0;
    for (i : 0 .. N - 1) { formatting[i] = 0 }
    i = 0
}

/* A server that has lost its memory counts as written, or no format could be confirmed after a power cut. */
inline confirm() {
    count = 0;
    for (i : 0 .. N - 1) { count = count + (mark[i] == disk.tip || !region[i]) }
#ifdef ONE_MARK
    count = (count -> N : 0);
#endif
    if :: 2 * count >= N -> confirmed = confirmed | disk.ids :: else fi
}

inline open(at) {
#ifndef NO_OWN_MARK
    mark[at] = disk.tip;
#endif
    opened = opened | BIT(at); parcels = parcels | BIT(at)
}

/* One commit gives up every blank server, and records its next region. */
inline give_up() {
    commit();
    for (i : 0 .. N - 1) {
        if
        :: !region[i] ->
            formatting[i] = disk.tip;
            disk.is_flagged = disk.is_flagged || disk.shares & BIT(i); disk.shares = disk.shares & ~BIT(i)
        :: else
        fi
    }
    i = 0
}

inline list(excuse) {
    count = 0;
    for (i : 0 .. N - 1) { count = count + (disk.shares & BIT(i) && !IS_USABLE(i)) }
    assert(count || disk.is_flagged || excuse || !is_any_lost && !(parcels & ~disk.shares))
}

inline read_servers() {
    marked = 0; unmarked = 0; blank = 0; ahead = 0; changed = 0;
    for (i : 0 .. N - 1) {
        if
        :: unheard & BIT(i)
        :: else ->
            marked = marked + (mark[i] > 0); unmarked = unmarked + !mark[i]; blank = blank + !region[i];
            ahead = ahead + IS_AHEAD(i); changed = changed + (!region[i] || !HAS(region[i]))
        fi
    }
}

#ifdef HALF_IS_PROOF
#define IS_PROVEN (2 * marked >= N)
#else
#define IS_PROVEN (2 * marked > N)
#endif
#if defined(ANY_ANSWER_IS_ENOUGH)
#define IS_PROOF_GONE (2 * unmarked >= N || blank && blank == marked + unmarked)
#elif defined(ALL_MUST_BE_BLANK)
#define IS_PROOF_GONE (2 * unmarked >= N && blank == marked + unmarked)
#else
#define IS_PROOF_GONE (2 * unmarked >= N)
#endif
#ifdef IGNORE_DOUBT
#define MAY_GUESS IS_PROOF_GONE
#else
#define MAY_GUESS (IS_PROOF_GONE && !is_doubted)
#endif

inline cold_start() {
    read_servers();
    if
    :: !ahead && IS_PROVEN -> assert(!(confirmed & ~disk.ids)); is_doubted = 0; is_running = 1
    :: !ahead && !IS_PROVEN && MAY_GUESS ->
        if
        :: MAY_COMMIT ->
            is_excused = is_excused || parcels && !HAS_GROUP && !is_doubted && 2 * unmarked >= N;
#ifndef GUESS_FLAGS_NOTHING
            disk.is_flagged = HAS_GROUP;
#endif
            confirmed = confirmed & disk.ids; commit(); disk.has_guessed = 1; is_running = 1
        :: else
        fi
    :: else -> assert(is_doubted || has_gone_back || unheard && 2 * blank < N)
    fi
}

/* The operator's command. Giving a silent server up is the loss of its memory, so every server answers here. */
inline rebuild() {
    read_servers();
#ifdef NAMES_IGNORE_REGIONS
    changed = blank;
#endif
#ifndef NAMES_IGNORE_A_GUESS
    changed = changed + disk.has_guessed;
#endif
#ifdef NAMES_ONLY_IF_AHEAD
    changed = (ahead -> changed : 0);
#endif
#ifndef MERGE_SKIPS_SHARES
    disk.shares = disk.shares | opened & ~unheard;
#endif
    disk.is_flagged = HAS_GROUP || changed;
    for (i : 0 .. N - 1) {
        if :: unheard & BIT(i) :: else -> disk.ids = (disk.ids | BIT(mark[i]) | BIT(region[i])) & ~1 fi
    }
    confirmed = confirmed & disk.ids; commit(); is_doubted = 0; has_gone_back = 0; is_running = 1;
    list(0)
}

#ifdef OPEN_UNMARKED
#define IS_CONFIRMED 1
#else
#define IS_CONFIRMED (confirmed & BIT(disk.tip))
#endif
#ifdef FORMAT_LEAVES_A_MARK
#define FIRST_MARK formatting[at]
#else
#define FIRST_MARK 0
#endif

active proctype pool() {
    byte at, away;
end: do
    /* The leader's steps on one server. Each begins with a look at that server's mark and region. */
    :: atomic { is_running -> select (at : 0 .. N - 1);
        if
        :: d_step { IS_USABLE(at) -> assert(!(opened & ~disk.shares & BIT(at))); mark[at] = disk.tip }
        :: d_step { IS_USABLE(at) && !(disk.shares & BIT(at)) && MAY_COMMIT -> commit(); disk.shares = disk.shares | BIT(at) }
        :: d_step { IS_USABLE(at) && disk.shares & BIT(at) && IS_CONFIRMED -> open(at) }
        :: d_step { !region[at] && !formatting[at] && MAY_COMMIT -> give_up() }
        :: d_step { formatting[at] -> region[at] = formatting[at]; mark[at] = FIRST_MARK; formatting[at] = 0 }
        :: else
        fi; at = 0 }
    :: d_step { is_running -> confirm(); list(is_excused) }
    :: atomic { select (at : 0 .. N - 1);
        is_any_lost = is_any_lost || opened & BIT(at); opened = opened & ~BIT(at); region[at] = 0; mark[at] = 0; at = 0 }
    :: d_step { snapshot.tip == 1 && !is_doubted -> copy(snapshot, disk) }
    :: d_step { is_running -> stop() }
    :: d_step { !is_running -> copy(disk, snapshot); is_doubted = 0; has_gone_back = 1 }
    :: d_step { !is_running -> is_doubted = 1 }
    :: d_step { !is_running -> disk.ids = 0; disk.tip = 0; disk.shares = 0; disk.is_flagged = 0; disk.has_guessed = 0; is_doubted = 1 }
    :: atomic { !is_running -> select (away : 0 .. BIT(N) - 1); d_step { unheard = away; cold_start(); away = 0 } }
#ifdef MERGE_SKIPS_THE_SILENT
    :: d_step { !is_running && MAY_COMMIT -> unheard = 1; rebuild() }
#endif
    :: d_step { !is_running && MAY_COMMIT -> unheard = 0; rebuild() }
    od
}
