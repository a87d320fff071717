# Wardens stayed out after a power cut, an early start or a flipped bit

**Found by** an independent test of the operator's tools, and by a comparison of the code with the documents of systemd and redb.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a power cut, wardens with an older pool file formatted nothing. | They waited for half of the file's servers, most of which had been removed. Blank servers have no map that could correct them. | If no server has shown a map 5 s after its start, a warden counts the servers in its own log. | `after_a_power_cut_a_warden_counts_the_servers_of_its_log_and_not_of_its_file` |
| A warden that started before the network listened on 127.0.0.1 for good. | It skipped the servers to which it had no route, and took the rest for all. | It takes loopback only if every server is there. Otherwise it tries again, or fails if it has flags for its place. | `loopback_is_chosen_only_if_every_server_is_known_to_be_there` |
| One flipped bit kept a warden out, with "Manual upgrade required". | redb reads its version before its checksum. | That counts as damage, so the file is set aside. | `a_lone_warden_leads_again_after_its_log_is_lost_or_damaged` |

**What lost.** Giving the log's whole map to the reclaimer. That map may be old or uncommitted, so only its addresses are used, and only to read the rolls.

**Cost.** A warden needs `--listen` if its file has only servers on loopback and servers that it cannot look up or route to.
