# A repeated Python `write` appended its bytes twice

**Found by** a review of the guides against the journal. A script then showed it: after 15 repeated writes of 100,000 bytes, a stream had 1,500,000 too many.

**Cause.** Python runs a signal's handler just after a native call has returned. The bytes are in by then, and the handler's exception replaces the result. The guide said both that a call which raises can be repeated, and that the exception's `written` counts.

**Fix.** The file keeps its position, and remembers a digest of the bytes beyond it. A write of the same bytes only moves the position. Any other write, and a seal, raise `InvalidError`. `written` is always 0, so a program that writes the rest by it makes that very repeat.

| Option | Why it lost |
|---|---|
| Take the bytes out again. | A stream cannot be cut once its chunks are in the pool, and a reader may have them. |
| Return, and raise the exception a moment later. | It would then strike outside the program's `try`. |
| Keep `written` true, and refuse only the repeat. | A wrapper that counts its own offsets, as a Parquet writer does, would go on and write a wrong footer. |

An independent test then interrupted a write of a ctypes array with two dimensions. `hashlib` refuses that buffer, so a `BufferError` replaced the signal's exception, and the file took no repeat. Such a buffer is now copied for its digest. A `memoryview` would not do for all buffers, since NumPy gives none of an array of dates.

**Cost.** A write that is not interrupted reads one more attribute. An interrupted one hashes its bytes, and so does its repeat. A program that goes on with other bytes after such an interruption now gets an error. If a second signal prevents the digest, the repeat is refused too. A stream's readers can see the bytes before the repeat.

**Tests.** The case `repeated_write_appends_twice`, and the four tests in `test_waits.py` that call `interrupt_at_the_end`. Two tests that demanded a `written` of the whole length were replaced by those.
