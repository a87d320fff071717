# A wipe split a founding in two

**How it showed.** In seed 6962 of the simulator's suite `parcels`, two formats founded a pool at once, and the first node lost its memory between their agreements. Each drew its own id. Commands then refused the servers of one part until somebody forced a format.

**Cause.** Founders agreed by a CAS on the first node alone. The first founder to finish also cleared that word, although another might not have begun its format yet.

**Fix.** A founder puts the id on every blank or unfinished node, in order, and takes over any id that it finds. It opens all its sessions before the first CAS, so an old id never reaches a node that was wiped since. A node's word is cleared only once that node has the settings. A founder whose own node has restarted since the agreement fails, and is run again.

**Test.** `wipe_during_a_founding` in the suite `foundings` holds founders up between their sessions, and wipes any one node at any moment. The planted bug is `founders-ask-one-node`.

**Cost.** A founding takes one more session with each node, and so does the end of each format. The format is unchanged. If a member was never formatted, and all the others lose their memory, the next founding uses the same id again. A warden that has survived then brings the old settings back.
