/* The marks by which a cold start knows that the wardens' disks are old. See admin/leader/{marks,adoption}.rs.
 *
 * The wardens are one process, whose log is a count of decisions. They restart on a disk of any age. Servers reboot
 * and are formatted, and any set of them is silent at a cold start.
 *
 * Checked: wardens that call their log current have every confirmed decision. Those that go on without that
 * proof know of every confirmed decision of which any server still has a trace.
 *
 * Faults: ONE_MARK, HALF_IS_PROOF, BLANK_IS_READ, UNMARKED_IS_READ, SKIP_THE_SILENT.
 */
#ifndef N
#define N 3
#endif
#define DECISIONS 3
#define BLANK 255

byte mark[N] = 1;             /* A format leaves zero. */
byte written[N];              /* what this leader knows that it has left there */
byte known = 1, confirmed = 1;
hidden byte i;

inline confirm() {
    for (i : 0 .. N - 1) { count = count + (written[i] >= known || mark[i] == BLANK) }
#ifdef ONE_MARK
    count = (count -> N : 0);
#endif
    confirmed = (2 * count >= N -> known : confirmed)
}

inline cold_start() {
    for (i : 0 .. N - 1) {
        written[i] = 0;
        if
        :: silent >> i & 1
        :: !(silent >> i & 1) && mark[i] == BLANK ->
#ifdef BLANK_IS_READ
            count++;
#endif
            skip
        :: else ->
#ifdef UNMARKED_IS_READ
            count = count + !mark[i];
#endif
            count = count + (mark[i] > 0); highest = (mark[i] > highest -> mark[i] : highest)
        fi
    }
#ifdef HALF_IS_PROOF
    count = (2 * count == N -> N : count);
#endif
#ifdef SKIP_THE_SILENT
    silent = 0;
#endif
    if
    :: 2 * count > N && highest <= known -> assert(known >= confirmed); is_adopted = 1
    :: else ->
        if
        :: silent                                                          /* a provisional map */
        :: else ->
            known = (highest > known -> highest : known);
            for (i : 0 .. N - 1) { assert(known >= confirmed || mark[i] == BLANK || mark[i] <= known) }
            confirmed = (confirmed > known -> known : confirmed); is_adopted = 1
        fi
    fi
}

active proctype pool() {
    byte at, count, highest, silent; bit is_adopted = 1;
end: do
    :: atomic { is_adopted && known < DECISIONS -> known++ }
    :: atomic { is_adopted -> select (at : 0 .. N - 1);
        if :: mark[at] == BLANK :: else -> written[at] = known; mark[at] = (known > mark[at] -> known : mark[at]) fi; at = 0 }
    :: atomic { is_adopted -> confirm(); count = 0 }
    :: atomic { select (at : 0 .. N - 1); mark[at] = (mark[at] == BLANK -> 0 : BLANK); at = 0 }
    :: atomic { is_adopted = 0; if :: known > 0 -> known-- :: skip fi }
    :: atomic { !is_adopted -> select (silent : 0 .. (1 << N) - 1); cold_start(); count = 0; highest = 0; silent = 0 }
    od
}
