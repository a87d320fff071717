# A group's renewal waited behind paced lookups

**Who found it.** An independent reviewer of earlier fixes.

**How it showed.** A member on a link of 10 Mbit/s joined hundreds of groups at once while another server was down. A parcel on the healthy server expired under that member.

**The cause.** The renewal's own READs pass the paced ones. But the same loop also dated the marks and looked for entries, and those READs wait behind every lookup. The next renewal waited for them.

**The fix.** Both run as jobs beside the renewals.

**The test.** The simulator's suite `groups` runs `renew_on_a_narrow_link`.

**The cost.** A mark gets no date while several datings are waiting. If the member stops just then, and nobody watches that server, the group can end late.

[A group's identity](bug-group-identity.md) explains the design.
