# A watcher overlooked the mark on an entry that replaced a lost one

**Who found it.** An independent reviewer of earlier fixes.

**How it showed.** One server had lost its memory, and the group had a new entry there. The job restarted while another server was briefly down. The parcel on that server expired within the keep time.

**The cause.** Before a watcher ends an entry, it looks for marks on the other servers. It looked only for the tokens in its own record, and no record names a replacement.

**The fix.** The watcher reads the records of the marked entries on every server, and heeds each that shares a token with its own.

**The test.** The simulator's suite `groups` runs `mark_a_replacement`.

**The cost.** The look takes one more round trip if there are marks. A warden may wait up to 2 s for a silent server that the group has never reached.

[A group's identity](bug-group-identity.md) explains the design.
