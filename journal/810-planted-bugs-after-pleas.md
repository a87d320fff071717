# 810. The planted bugs that outlived their scenes

**Status:** adopted.

## The problem

Pleas and six other changes shifted every seed. Of 838 planted bugs, about 130 missed their pins, and a search found most of those again. Eleven were caught by none of their scenes, and one had no scene yet.

## Why each survived

| Bug | What hid it | What catches it now |
|---|---|---|
| `no-quarantine` | The giver pleaded as it woke, so its commit landed before the reclaim. | Eight more seeds of `corners/late-write` drop pleas. |
| `new-session-has-no-probes` | Pleas kept the lease. | That script of `corners` drops them. |
| `short-lease` | A poll waits its own 4 s. | `pleas/eviction`, since an eviction needs no poll. |
| `standby-hears-no-plea` | The old voter named the new one. | `pleas/standby-alone` cuts the client off from the old voter. |
| `absent-for-good` | Its pin had a member that was away for five minutes, and its scene has none that becomes absent. | `groups/return-without-a-call` |
| `evicted-member-stays-by-calling` | It had no scene, and a `rerouted` client's calls still waited for a server's link. | `groups/evicted-caller` |
| `flipped-fence-is-believed` | The warden had always seen the word before the flip. Joiners used to be the watchers that had not. | `flips/unseen-leases` restarts the warden. |
| `every-reclaimer-searches` | One warden shares its searches anyway. | The limit of `fleets/vast-server` fell from 115 MB to 82 MB. The reclaims move 73 MB with the rule, and 89 MB without. |
| `list-before-the-survey` | A new share now waits for its marks, so that scene's old log is known to be old, and another rule refuses the list. | `groups/list-before-a-survey` demands the documented refusal. |
| `later-format-passes-for-lost` | New timings closed a narrow window. | Two of the 20 seeds of `moves/format-in-a-survey`. |
| `undo-wastes-a-run` | The same. Two of 256 seeds meet it. | `leases/undo-in-a-train` runs those two. |
| `silent-server-keeps-the-turn` | We did not trace it. | `fleets/cut-off-after-long-delays` |

## What is left

- Two rules may no longer be worth their code. The turns to search gain a fifth with one warden, and we did not measure more wardens.
  And five plays with old disks found no wrong list without the wait for a survey. We kept both, since neither result is a proof.
- `later-format-passes-for-lost` and `undo-wastes-a-run` are caught by about one seed in a hundred. The next change of timings will need another search. A scene that strikes at the step itself would not.
