# 790. Only a proof says that no copy is missing

**Status:** adopted, in the leader's [`groups.rs`](../crates/control/src/leader/groups.rs).

## The problem

A lone leader's link lost 10% of its packets, and a server was dead. `keelring status` once summed `lacking_a_copy` to 0, while nearly all pairs lacked a copy.
That run kept no record, so we looked for every way to a false zero. There were five.

1. `status` waits 1.5 s for the leader, and then showed the field's default. One TCP timeout too many is enough, so this is the likeliest.
2. A survey whose session broke found nothing on that server, and its findings replaced the count.
3. A round took jobs off the list whether or not their copies were sealed.
4. A new leader began with an empty count.
5. No pair counted during the first 13 s of a silence.

`doctor` likewise took a failed question to the leader for an answer without troubles.

## The options

| Option | Verdict |
|---|---|
| Keep the last count when a survey fails | It closes only the second way. |
| Commit the count | A new leader would report an old number, and each round would cost a commit. |
| Have `status` wait for longer | It still fails some time, and must not hang. |
| **Derive a zero from the committed state** | Chosen. It needs no survey and no new state. |

A group's exposure already names the servers that have its pairs, those whose copies have been replaced, and the losses that are yet to be mended. If no loss is open, and each remaining server answers the leader, the count is 0.
Otherwise it is what the last survey found, which may be too little. If that found nothing, there is no count: `None` in Rust, `null` in JSON, and NaN in the metric. The alert fires on NaN too, and `doctor` warns.

A second field beside a zero would have left every existing script with the wrong answer. With `null`, a script that sums the field fails.

## What is left

A death shows only when the leader's session ends, after a second or so. A damaged copy counts as whole until the scrub finds it.

## A number in JSON

The first fix gave `null` in `status --json`. Every script that summed the key then raised an error, four of our own among them. So the key stays a number, which is never zero without a count, and `copies_are_counted` says which it is.
