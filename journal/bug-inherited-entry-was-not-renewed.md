# A join took over an old entry, and did not renew it

**How it showed.** In seed 5005378 of `parcels` at commit 216e394, a parcel was gone 3.4 s after its group's join, although the keep time was 4 s.

**The cause.** A failed join had left an unlinked entry 2 s earlier. The next join took that entry over, and treated it like one that it had just created. So the keep time counted from the failed join until the member's first renewal, and the member was paused before one had won.

**This is still open.** One attempt made the joiner renew such an entry before it links it. Seeds 27 and 1472 of `parcels` then failed, for reasons that are not known yet. So the change was taken back. Other changes have since shifted the first seed, so no test shows the bug now.
