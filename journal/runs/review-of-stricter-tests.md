# Five tests made stricter, and a review of some others

## Made stricter

Independent readers had found these changed tests less strict than before.

| Test | Now |
|---|---|
| The checker's `wait_for_witnesses` | It needs a new session or a lapse, and a server that has been silent or slow since. That showed [a case which the known issue lacked](../bug-slow-witness-delays-a-return.md#what-is-still-open): one silent server beside a node that is down or blank. The checker excuses that case too, and a known-issue test shows it. |
| `silence_all_witnesses` | The witnesses stay silent until after the first resume's limit. |
| The planted bug `limit-on-half-of-the-servers` | It is one edit again. `lose_the_majority_after_the_read` catches it, and also the new `reservation-on-a-minority`. |
| `die_at_each_verb_of_such_a_free` | All pages must come back if the mark has landed, and all must stay if it has not. Two more seeds kill the freer before the mark. |
| The shape of `narrow_links.py` | It is back as `run_on_a_divided_link`, which catches `untried-link-is-wide`. Each server has half of the rate and cannot borrow the other half, which is harder than the old link. Like the old test, it demands only that no lease is lost. Sessions do break at that rate, and in 6 runs of 1,000 they were still breaking after a minute. |

## Reviewed by a second reader

These were compared with commit ea04bdd8.

| Test | Verdict |
|---|---|
| `pause_with_the_warden` | Stricter. Its faults are the same, and the page must now last the whole keep time after two pauses too. |
| `ender-looks-at-no-other-entry` | As strict. It makes the same condition true, and is caught. |
| `shared-pause-counts-as-service` | As strict. It drops the same statement, and is caught. |
| `second-pause-counts-as-service` | As strict. The code that it changed has gone. It still ignores only a later pause, and the script with two pauses catches it while the script with one does not. |
| `evict_does_not_say_that_the_pages_of_a_silent_server_are_back` | As strict. It demands exit code 1, as the guide says, and keeps its three other demands. It no longer says which stream has the message. This was only read. |
| The versions in `impostors.rs` | As strict. Clients of both older versions must be told the node's, and the thief's messages have the new version and length. This was only read. |
| The header's test | Stricter. The previous version must now be refused too. This was only read. |
