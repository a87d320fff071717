# A group's count of pages stayed wrong

Independent tests of parcels and of the operator's tools found that an empty group got `OverLimit`, and that `status` counted repaired pages as sealed.

| Cause | Fix | Test |
|---|---|---|
| A member remembered its group's size on a removed server. | Only the pool's servers count. | `a_removed_servers_pages_count_against_no_group` |
| A repair discarded parts, and left the count. | It counts each damaged share anew. | `groups/recount-after-a-repair` |
| A client died between a commit and its FAA. | Whoever finishes or undoes that move [counts anew](bug-broken-session-miscounts-a-group.md). | `groups/recount-after-a-crash` |

**Cost.** Such a crash costs about one list of that server.

**What is left.** A count is set only when none of the group's parts moves there. It stays too low if the session of the client that noticed ends first.
