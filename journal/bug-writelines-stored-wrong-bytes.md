# Python's `writelines` stored wrong bytes

**Found by** an independent test of the client libraries. A generator that filled one buffer again and again gave a stream or a parcel of the right length, in which every block was the last one. There was no error.

**Cause.** `b"".join(lines)` gathers all the items first, and copies them afterwards.

**Fix.** The lines go through a `BytesIO`, which copies each as it comes. They are still appended with one write, so a failure appends none. The memory needed is the same.

**Test.** `test_writelines_copies_each_line_before_it_asks_for_the_next`, in `integrations/python/tests/test_streams.py`.
