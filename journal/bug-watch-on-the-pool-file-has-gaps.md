# A client's watch on its pool file has two gaps

**Status:** open. **Found by** an independent test of [the watch behind links](bug-linked-file-demanded-tls-in-vain.md). The causes are from reading, and no fix has been tried.

**A hung mount.** A client's link pointed at a hung FUSE mount for 5 s, and then at a local file that demanded TLS. Its writes stayed in the clear, although `keelring key status` passed.
`follow` in `runtime/keys.rs` awaits each reading without a limit, and hears no other cause meanwhile. The watch made this reachable with no command, so it is new. 80dc559a did not follow a turned link at all. A change of key during the hang was not tried.
The cure is probably to give up the wait, and to bound the threads that hang.

**A further link.** A folder behind the path's first link was replaced by a second link. `Trail::has_changed` ignores a step that it cannot stamp, so the client missed the demand for TLS until `keelring key status`.

**The tests** are `link_past_a_hung_mount_deafens_the_client` and `further_link_hides_a_demand_for_tls`.
