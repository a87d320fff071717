# A warden frees the parts of a seal that was cut off

**Status:** adopted, in `parcels/orphans.rs`. [One client of each server now searches too](bug-dead-sealers-and-freers.md).

## The problem

A parcel of several parts is sealed from the leaves to the root. A sealer that died on the way left parts that no reference named, up to 64 GiB of them. They stayed until the group ended, which can be days later.

## The options

These were compared on paper. Only the last was built.

| Option | Verdict |
|---|---|
| Parts stay provisional until the sealer confirms them on each server. | A crash between two confirmations leaves the same problem. Some process must look at two servers. |
| The parts are sealed into a private group, and then moved. | A part's group is in its stamp, which its links and its checksum repeat. |
| A list of unfinished seals. | Every large seal pays two more commits. |
| The client that reclaims a seat searches the tables. | After a mass crash hundreds of clients would read whole tables, unless they elect one. |
| **Each part names its sealer and its root's server, and wardens search.** | A seal pays nothing, since the 17 bytes lie where a root has its key. Without a warden, the parts still go with their group. |

A warden reads a table only after a seat has changed, and reads each part's head once. It rests ten times as long as a search took.

## Two traps

- A sealer can lose its seat on a leaf's server and still commit the root elsewhere. So only the seats of the root's server count, and they are read before that server's table.
- A warden's address for a server number can be out of date. A missing root therefore counts only under the format that the part names.

The suite `groups` has a script for the crash and for the first trap, and three planted bugs. The second trap has no script.
