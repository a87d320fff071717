# A model of the plain cold start and the rebuild

**[Entry 870](870-one-authority.md) has built this design.** It replaces the provisional map: the wardens' log is current, or they commit nothing, and one command rebuilds it from the servers. We modelled it first, in [`rebuild.pml`](../testing/models/rebuild.pml).

## The first draft

Marks are batched, and await the fastest half of the servers, never a particular one. The wardens go on by themselves if no answering server is ahead, and either most servers' marks prove the log, or all answering servers are blank and most wardens' disks are undoubted.
They never format or collect a server that returns and is ahead. In every other case a command merges the log with the servers' shares. It flags every group, and new groups too if the log was behind and a server was lost.

## What the model shows to be wrong

| The draft says | What goes wrong | Variant |
|---|---|---|
| Marks never await a particular server. | A share's mark lies only on the other servers. Those lose their memory while its own is silent. It returns, is not ahead, and its confirmed parcels are collected. | `NO_OWN_MARK` |
| A server is ahead if its mark is higher. | After a start without a proof, new commits overtake the absent server's mark, even if every era has a higher number. It returns, and is collected. | `AHEAD_BY_INDEX` |
| All answering servers are blank. | One blank server of three is enough, beside two silent ones that know better. An old log then gives an empty list, although the proof is only late. | `ANY_ANSWER_IS_ENOUGH` |
| The same. | It also asks too much. If one server of two survives the cut, a current log needs an operator, which it does not today. | `ALL_MUST_BE_BLANK` |
| The wardens just go on. | The log may have a group, and lack its share on a blank server. That list is short, with no error. | `GUESS_FLAGS_NOTHING` |
| New groups are flagged if the log was behind and a server was lost. | An empty or copied log beside blank servers is not known to be behind. | `NAMES_ONLY_IF_AHEAD` |
| The same. | A lost server may be formatted again by then, in forgotten commits or after a start without a proof. | `NAMES_IGNORE_REGIONS`, `NAMES_IGNORE_A_GUESS` |

## The rules that hold

1. **A mark names a commit, and so does a region's id.** A server is *ahead* if the log does not contain one of those two commits. So each era needs a random id, and the log must keep each era's last index.
2. **A commit is confirmed once half of the servers have its mark, or have lost their memory.** Marks may be batched, and any half will do (`ONE_MARK`). Without the second clause, nothing could be confirmed after a power cut.
3. **A format leaves no mark** (`FORMAT_LEAVES_A_MARK`). It follows the commit that records its region. That commit drops the server's shares, and flags their groups.
4. **A share is opened only when its commit is confirmed** (`OPEN_UNMARKED`), **and its own server has that mark.** The mark can travel in the work list that opens the share.
5. **The leader does nothing on a server that is ahead** (`USE_THE_AHEAD`). It neither marks, opens, collects nor formats there, and a list that needs that server fails.
6. **A cold start goes on if no answering server is ahead, and more than half of all servers show a mark** (`HALF_IS_PROOF`). That clears the disks' doubt.
7. **It also goes on if none is ahead, the disks are undoubted** (`IGNORE_DOUBT`), **and at least half of all servers answer with no mark.** No silent server could then complete a proof. Its first commit flags every group in the log, and notes that the log has guessed.
8. **Otherwise the wardens commit nothing,** until more servers answer or an operator has the log rebuilt.
9. **A rebuild needs every server to answer or be given up** (`MERGE_SKIPS_THE_SILENT`). In one commit it takes in every share (`MERGE_SKIPS_SHARES`), accepts every mark and region, and flags every group.
   It flags new groups too if any server is blank, or has a region that the log lacks, or if the log has ever guessed.

With these rules:

- A proven log has every confirmed commit, apart from those that an earlier guess or rebuild has given up.
- No share is collected because the log has forgotten it.
- A list is complete or has an error. The one exception is a group that the disks have forgotten without a sign, while half of the servers have lost their marks. A rebuilt log has no such exception.
- Undoubted disks that have not gone back need no operator if every server answers, or if half of them are blank. So a power cut needs none, even if fewer than half of the servers stay away.

**Rule 7 has a price.** Today the wardens wait for a silent server, so [a forgotten group](713-the-log-is-believed-when-the-marks-prove-it.md#what-nobody-can-tell-apart) passes for new only if all proof is lost. Under rule 7 it does so while the last proof is only silent. Its shares there are kept.
One case still needs the absent server or an operator: the wardens restart again while that server is away, and only some of the others have been formatted and marked.

## Bounds

| Servers | Commits | States | Where |
|---|---|---|---|
| 3 | 2 | 296,880 | `testing/models/run` |
| 2 | 3 | 464,688 | `testing/models/run` |
| 2 | 4 | 3,856,782 | `testing/models/run rebuild N=2 COMMITS=4` |
| 3 | 3 | 5,392,860 | `testing/models/run rebuild COMMITS=3` |

The two that are always run and the 16 variants took about 14 s of processor time together.

The model has one group's name, one snapshot, and a fixed set of servers. It leaves out closes, frees, pairs, `group accept-loss`, and a deposed leader's late verbs. A server that is given up never returns, and a blank one never stands in for a region that does.
A look at a server and the step that follows it are atomic, so the code must make that step a CAS from the mark that it saw. `cold_start.pml` covers the wardens' own agreement.

**A wrong guess.** Our first check demanded that a rebuild end the exception for good. With four commits, the disks went back to before a rebuild that had no marks yet. So the command may report success only once its commit is confirmed.
