# Entries that another member had added expired under a running member

**Who found it.** An independent reviewer of earlier fixes.

**How it showed.** A distant client had joined 600 groups while a server was down. Another member extended them to that server, sealed parcels there and left. Parcels then expired, although the first client ran and reached the server.

**The cause.** A client found entries in bulk only if its own records named them. It found the others by extending 64 groups at a time, which took longer than their keep time.

**The fix.** A client that lacks more than 64 entries on a server reads all that server's live entries, and renews those whose records are linked to its own.

**The test.** The simulator's suite `groups` runs `inherit_many_entries`.

**The cost.** While a client lacks so many entries, it reads that server's names and records in each scan. Those READs are paced.

[A group's identity](bug-group-identity.md) explains the design.
