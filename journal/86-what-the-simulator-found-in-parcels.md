# What the simulator found in parcels

**Status:** the suites `parcels` and `handovers` run in `scripts/test`.

## The problem

Groups and parcels passed all their tests against real memory nodes at the first attempt. That said little about faults. So the simulator got workers that seal, read, list, free and close, and a checker for promise 6.

The checker judges by what clients were told. It cannot ask the allocator whether a group has ended. It follows each member instead, and allows `Gone` only after the group has had no able member on some server for
its keep time. A fault of the server is no excuse, unless the server lost its memory.

## What it found

`handovers` tries 16 faults at each of about 290 places, and found nothing. `parcels` found five bugs in its first 20,000 seeds. All five were on main from 3d616f6 to 0747d1c.

| Symptom | Seeds | Cause | Fix |
|---|---|---|---|
| `unsound`: a ledger that cannot be read | 1 in 20,000 | A closing client gave its pages back, lost its session, resumed, and then sealed pages that it no longer had. | A closing client begins no seal. |
| A parcel was read after its group was closed. | 11 in 8,000 | A member that had seen the group end on one server skipped the servers where it had never joined. | A close looks the name up on those servers. |
| The same. | 2 in 20,000 | The look-up missed a group that another member had begun to end before dying. | A close also finishes endings of that name. |
| `late_return` | 4 in 8,000 | A driver that waited for a silent server in a seal was still counted on for refills. | The driver says that it expects a reply, as it does for other moves. |
| `late_reclaim` | 8 in 20,000 | [No seat was free](84-a-group-word-counts-down.md#what-failed) for the end of a group. | A quarantined seat is borrowed. |

The first was the worst, since it could give a page two holders. The suite now aims at that sequence, and the bug is planted as `seal-while-closing`. A sixth bug was found by reading: a failed seal freed the
parts of a root whose commit was still in doubt, so a list could show a parcel without its pages.

Two further failures were the checker's own. It missed memberships that began and ended between two of its rounds. It also blamed parcels for a late page write with the keep-alive off, which the promises allow.
Both were corrected. The suite's shapes changed on the way too: tables became larger, so that fewer joins are refused, and half of the runs got fewer seats.

With the fixes, `keelring-lab sim --suite parcels --seeds 20000` passes.

## The planted bugs

The storms caught `stale-end` at first by luck, at seed 1400, and missed it after an unrelated change. Seed 0 is now a script that brings its situation about.

| Bug | Caught by | As |
|---|---|---|
| `no-second-look`, `second-look-too-early` | `parcels` | `corrupt` |
| `free-undoes-the-living` | `parcels` | `double_hold` |
| `seal-while-closing` | `parcels` | `unsound` |
| `stale-end`, `two-groups-one-name` | `parcels` | `parcel_gone` or `corrupt` |
| `end-ignores-sealers` | `handovers` | `unsound` |
| `seal-in-doubt-succeeds`, `group-ends-early` | `handovers` | `parcel_gone` |
