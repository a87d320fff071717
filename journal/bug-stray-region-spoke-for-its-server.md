# A stray region spoke for its server

**Who found it.** An independent reviewer of earlier fixes.

**How it showed.** A node served a region of another founding, or one that had been replaced, for a few seconds.

- A job was joined again meanwhile. Its parcels on that server were freed early, within the keep time. With the node simply stopped, they were kept.
- `group end` ended a group of the same name in the stray region, which may be another pool's, and only then reported the region.
- `server remove` of another server took the stray region's answer, so the right region's groups would not have learnt of a loss.

**Cause.** Clients check a region against the settings. A warden that looks at another server checked only the header's name and pool id, and so did these commands. The warden found no entry of the group in the stray region, and took away the mark which says that this server has missed a join.

**Fix.** Watchers and removals treat a stray region as a server that does not answer. `group end` leaves it alone.

**Tests.** The script `rejoin_beside_a_stray` in the simulator's suite `foundings`, with the planted bug `stray-region-takes-a-mark-away`. Also `ending_a_group_spares_a_namesake_in_a_region_that_the_pool_refuses`, and the removal in `a_region_that_was_replaced_does_not_answer_for_a_removal`.

**Cost.** A server that has had a group cannot be removed in good order while another serves a stray region.
