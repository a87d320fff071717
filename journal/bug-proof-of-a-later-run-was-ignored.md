# Old regions were served, and current ones stayed out

**Found by.** An independent test of the operator's tools.

| Symptom | Cause | Fix |
|---|---|---|
| A copy of a stopped node's files was served after a run that no warden had met. | The node saw that the token was another, and left the verdict to the wardens if the label named a stop. | A label that names another token is always refused. |
| An original was served after its copy had run in another IPC namespace. | Only the kernel's segments were marked. | The label has its token's path, and a start replaces the token that its label names, wherever that lies. |
| A refused start on a copy outdated the original. | The region was populated after the run had begun. | It is populated before. |
| A new pool could not be formatted after its containers had restarted. | Only a leader confirmed a blank region, and a new pool has none. | Nobody doubts a blank region, and its formatter confirms it. |
| A moved region was not formatted after a reboot. | The leader noted a new place only together with a new boot. | It notes either. |

**What is left.** A copy that runs on another machine, or in a container that lacks the original's volume, cannot reach the original's token. The map would have to list the runs that an order has ended. That was not built, and a new client of a lone server would still not hear of it. An RDMA node whose device or port fails after the region is open has still outdated the original.

**Cost.** A stopped region that comes back after a blank one has used its folder needs `--assume-current`, as a crashed one did already.

**Tests.** `a_copy_of_a_crashed_or_stopped_node_is_not_served_after_a_run_in_another_namespace`, `a_new_pool_is_formatted_after_its_containers_have_restarted`, `a_region_that_was_moved_is_formatted_after_a_reboot`, and `an_original_is_outdated_once_its_copy_has_served_in_any_namespace_and_no_sooner` with the planted bug `original-keeps-its-token`.
