# A returned page stayed away for 2.3 s in a long shortage

**Who found it.** The fault test `every_reclaim_is_timed_and_half_of_the_run_has_no_excuse`, in a full run of the tests on commit 4a22b261. It has since been [fixed](#the-outcome).

**How it shows.** In a dry pool of two servers, a page of server 1 was nobody's from 19.26 to 21.54 s, while other clients were refused. No page was lost.
Server 0 had been cut off from 18.0 to 18.2 s, and the test gives one client a limit from 20 to 21 s.

**The cause was not known at first.** A client may have kept the page in its reserve for a retry, or under its limit. We do not know whether earlier commits did the same.

**The test.** That fault test failed in this one run, and had passed in the two runs before it.

## The outcome

Pages were fetched for callers that had gone, and lay unused in one reserve after another. [Each such stay is now short](350-a-short-stay-in-each-reserve.md). The scene `turns/detours` shows the bug, and the fault test is unchanged.
