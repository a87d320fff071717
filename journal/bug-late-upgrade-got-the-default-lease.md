# A server that was converted late got the default lease

**Who found it.** An independent test of the operator's commands.

**How it showed.** A pool was converted with `--lease-s 120` and without one server. When that returned, a plain `upgrade` gave it 30 s.

**The cause.** Each run chose the lease from its own flags and from the old region.

**The fix.** Without the flag, a late server gets the lease that all converted servers share. If they differ, the old rule applies.
By reading, such a server would also have kept a pool of level 13 from ever rising: `upgrade` tried to raise the level first, and found that server unusable. It now converts the server first, and a second run raises the level.

**The cost.** None.

**The tests.** The case `late_upgrade_gets_the_default_lease`.
