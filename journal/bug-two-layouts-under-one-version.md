# Two builds had different layouts under one version, and a warden wrote into pages

**How it showed.** Two of Spark's checks read corrupt blocks, with a client of commit 82097943, and with nodes and a warden of an earlier build. Later clients passed on the same nodes.

**A wrong guess.** Since later clients passed, we looked for a bug in the client, among the new cells, the padding of unwritten bytes and the new references. Reading found none.

**The cause.** Commit 88b9eb53 shrank the buffers of the pool's map from 240 to 232 KiB, and left the format's version at 8. A header has only a geometry, from which each build works the addresses out.
So a newer client had pages 0 and 1 of each server where an older warden had its roll. A warden repairs a roll that it cannot read.

| Client | Nodes | Warden | Result |
|---|---|---|---|
| 82097943 | 76d8ed40 | 76d8ed40 | Four checks of four read corrupt blocks. |
| 82097943 | 76d8ed40 | none | Two of two pass. |
| 82097943 | 6a707ae7 | 6a707ae7 | One of one passes. |
| 6a707ae7 | 76d8ed40 | 76d8ed40 | The check passes, but Spark's log has corrupt blocks. |

Bytes that we put at that address had 31 of them overwritten by the older warden after 0.36 s.
The later clients were no safer. They had [the fix for damaged outputs](bug-spark-damaged-output.md), which made the outputs again and so hid the damage.

**Whether it can recur.** Not within one build, nor with format 7, which is refused. But only a rule in CONTRIBUTING.md kept it from any two commits that move an area, and that rule had been overlooked.

**The fix.** The header has a hash of the addresses of the slots, the map and the pages. A build that works out other addresses refuses the region.
A test that pins the addresses to the version was the other option, but a figure in a test is easily edited along with the layout.

**The test.** `each_kind_of_bad_header_gets_its_own_error` gives a header whose pages are 8 KiB further on.
