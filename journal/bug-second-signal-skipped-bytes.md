# A second signal skipped or repeated a Python file's bytes

**Found by** an independent test of the library. A program that repeated each interrupted call read too few bytes, and wrote some twice, if two signals with raising handlers came during one call.

**Cause.** The first handler's exception reached an `except` block that goes back, or notes what was written. CPython runs the next handler as a Python function begins or a native one returns, and these blocks began with `any` and `sum`.

**Fix.** The blocks call nothing until their work is done. A read's only call is the native seek itself, and a write's block has none. Its note lost the count of bytes, because turning a number into text looks for signals too.

**Rejected.** Native methods with no Python around them. A handler then raises in the caller's frame, and nothing can undo the call.

**Cost.** None.

**Tests.** The two named `test_a_second_signal_…` in `integrations/python/tests/test_waits.py`.
