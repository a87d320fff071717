# A format of blank servers needed the pool's settings again

**Who found it.** It was left over from [an earlier fix](bug-format-reset-the-lease.md), which could add no request.

**How it showed.** When no server could be read, `format` refused unless it got `--lease-s` and `--seats`. Even then it reset the quarantine.

**The cause.** The wardens have each server's geometry, but no request returned it.

**The fix.** At level 14 the command asks the leader for it. Flags still override it. Below that level, or if the wardens have no record, the refusal stays.

**The cost.** A format of a wholly blank pool makes one more request, and checks its servers twice.

**The tests.** `a_repeated_format_never_resets_the_pools_settings` now formats the blank servers with neither flag.

The refusal below level 14 had lost its test with this fix. The case `format_resets_the_settings_of_level_13` now makes it on a real pool of level 13.
