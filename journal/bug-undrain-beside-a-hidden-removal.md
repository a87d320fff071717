# A killed removal struck after the drain had been called off

**How it showed.** An independent tester of the operator's tools killed `remove --force` when one server had stored the removal, and paused that server. `server add` then called the drain off, and clients wrote pages and parcels. All of those were lost when the paused server came back.

**The cause.** A removal beats every later undrain, and the undrain asked only the servers that answered.

**The fix.** A drain is called off only if no server is silent, both before and after the change. `server add --force` overrides that. Otherwise a pool whose only lending server is dead could never lend again.

**The test.** `undrain_beside_a_hidden_removal` in [`halfway.rs`](../testing/sim/src/suites/histories/halfway.rs), with the planted bug `undrain-beside-a-silent-server`.

**The cost.** Calling a drain off in an outage needs `--force`.

## A node on an empty disk

**How it showed.** An independent tester of this fix restarted the server that alone had the removal on an empty disk. The drain was called off, and the new data was lost when that server got its own region back.

**The cause.** Only a silent server counted as one that may know more.

**The fix.** Every server that cannot be used now counts, for whatever reason. The cost is that `--force` is needed beside a blank server too.

**The test.** The same script, with the planted bug `undrain-beside-a-blank-region`.

## A replaced region that comes back

**How it showed.** The author of that fix found one more way. The server on the empty disk was formatted, so the drain could be called off. Its node later started on the old region. The commands refused that region, but the next change spread its removal, and a parcel was lost.

**The cause.** Commands, wardens and new clients merged a region's settings before they knew whether a format had replaced it.

**The fix.** Nobody believes the removals on a region that may have been replaced. A command first learns the formats from all answers. A warden leaves out the removals on a node that has not caught up.
A client leaves them out until one other server has answered and knows of no later format, or until it is clear that there is no other server. One is enough, since calling the drain off gave the later format to every server.
An undrain with `--force` skips the servers that cannot be used, so a reader that hears only from those and from the old region can still be misled.
That needs a forced removal since the drain, and a skipped server that comes back. The operator who gives `--force` vouches that one of the two is not so, as the refusal says.

**The test.** `bring_a_removal_back` in the same file, with the planted bugs `command-believes-a-replaced-region`, `warden-believes-a-replaced-region`, `client-believes-a-replaced-region` and `catch-up-believes-a-replaced-region`.
No script reaches the client's check of the first answer, because the driver of the server that gives that answer learns of the later format sooner.

**The cost.** Each attempt to catch a node up needs one more READ. A removal that only a restarted node has reaches a client a few round trips later, and reaches a warden when that node has caught up.

## Commands that only spread what they have read

**How it showed.** The author of that fix suspected this, and a script in the simulator confirmed it. A repeated removal, or a format, heard only from the old region. The other servers were back a moment later, and the command gave them the removal.

**The cause.** A change is refused if only restarted nodes have answered. These commands make no change of the settings, and so skipped that check.

**The fix.** They now make it, if the settings have any removal. So does the first step of `limit`.

**The test.** The same script, with the planted bug `command-spreads-a-replaced-region`.

**The cost.** In a pool that has removed a server, a format needs `server confirm` first if all nodes that answer have restarted and another is silent.
