# After a drain beside a full server, pairs depended on one rack

An independent check of clients' histories found it. One server of a rack was full, and the other was drained. When the second rack fell silent, the pairs on the drained server could not be read.

**Causes.** A draining server got a copy of an index only if the lending servers shared a rack, whether or not they had room. And a reader without the index did not try the place where the part was sealed.

**The fix.** Only servers with room count. A reader now tries that place, unless the shelf may have strays of that kind. A part that is missing there proves nothing. It costs one more READ in such a failure.

**The test.** `moves/drain-beside-a-full-server` catches `full-host-counts-as-a-rack`.
