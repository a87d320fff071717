# A test of the fixes for late pages, damaged parcels and an earlier run's group

An independent tester attacked commit a62d5415 with real processes, over TCP on one busy machine. Commit ea04bdd8, which lacks these fixes, was the control. No page or parcel was lost, and no page had two holders.

## What it found

**Sessions that take turns make returns late.** A client had its own link of 250 kbit/s to each of three servers, and one server was paused. A confirmed return of one page to a healthy server then took 1.4 to 3.3 s, twelve times of twelve. The control took over a second once in twelve.
On one shared link of that rate, and without any fault, eleven of twelve returns took over a second, and one took over ten. The control's longest took 1.8 s. Links of 500 kbit/s each, and 1 Mbit/s for four servers, showed no such change.
The cause is that a transaction waits without limit for a turn that all servers share. A limit of 150 ms cured most of that, but four servers on 125 kbit/s then cost a lease in the one run that was made.

**A repeated close hides the earlier run's group.** A close fails while the server with that group is still paused, and the next one succeeds. The next join then gets the earlier run's parcels, as before the fix. Only the first attempt looks for that group.
A patch that looked in the repeated close too failed `close_after_the_next_run_has_the_remnant`, because the closer cannot tell whether a later run has joined that group.

**A stale member's close blames a later run.** A member was paused until its group had expired. The next run started, and then lost one server's memory. The old member's close gave `PartlyLost`, which the documents explain as an earlier group that may be closed too. It was the later run's, and lived.
The remedy is to report only if the closer's own entries are seen to be closed.

## What held

- About 600 commits of returns were held back in a relay for 2.5 to 8 s and then delivered, while most of their clients died. Two healthy clients checked what they wrote, and their returns took at most 0.05 s, against 5.6 s in the control. The audit and a final drain found every page once.
- A repair discarded the first leaves of 30 parcels, and the freers of 24 were cut off after different numbers of work lists. The counts of pages and parts showed none half freed. Six damaged parcels that nobody freed stayed, and so did six whole ones. Two clients also freed the same parcels at once without an error.
- About 600 closes of a name that four clients kept joining all succeeded. Spark and Dask were only read: Spark logs a failed close, and Dask gives each job its own name.
- A near caller in an exhausted pool was served as soon as before, beside a far caller that ran or was paused.

RDMA was not tried, and the wake-up during a slow refill was tried only in the planner's tests.

## The changed tests

| Test | Verdict |
|---|---|
| The removal of `narrow_links.py` | Not as strict. Its shape, two servers with 4,096 seats on 125 kbit/s, is in no test now. That case kept its leases in nine runs with two to four servers, and the control lost one in both of its runs. It should come back as a test that must pass. |
| `dead-givers-block-the-ring` without the keep-alive | As strict. The same script with the keep-alive must now pass, and the other scripts had the keep-alive already. |
| The planner's test in place of `grab-waits-for-the-far-server` | Strict enough for the cause: it fails without the fix. It does not time a grab, but a random seed could not have kept doing that either. Seed 81002401 passes. |
| `deaf-during-a-refill` | As strict. It switches off the same rule, and two tests then fail. |
| `close_beside_a_namesake` | It demands less than before, since the name need no longer be free after one close. That is justified, because freeing it lost data, and the script now demands the error and the earlier parcel. It lacks the two cases above. |
| `die_in_the_free_of_a_damaged_parcel` | Unchanged, and must now pass. |
| `die_at_each_verb_of_such_a_free` | New, but lax. It accepts a parcel that stays whole even if its freer died after the mark, when all of it must come back. |
