# Another job's puts put every rack in doubt

**Status:** open.

**Who found it.** An independent test of [the table of changed racks](bug-one-change-of-racks-doubted-all.md).

**How it shows.** A rack dies, and `keelring server rack` unites two other servers while another job puts pairs. The removal of the dead servers then makes an idle, intact group `PartlyLost`. That happened in three of six pools, and in none of four without the puts. Release 80dc559a has it too.

**Cause.** By reading: a sealer's report of a pair in one rack empties the table, which all groups share. An empty table doubts every rack. We have not tried a fix.

**Tests.** `other_jobs_puts_turn_a_rack_outage_into_a_loss`, which fails only sometimes.
