# A failed seal in Python said to try again, although its bytes were gone

**Who found it.** The review of commit 5e5ad6e, which listed the bugs that were known then.

**How it showed.** With a silent server, `ParcelWriter.seal` and `Group.seal` raised a `BusyError`, whose advice is to try again. The second call raised `ClosedError`.

**The cause.** A seal uses its pages up even when it fails, since the client cannot always know whether the group has them. The binding passed the library's error on unchanged.

**The fix.** A seal that runs out of time raises `LostError`, whose advice is to compute the data again. A full pool still gives `PoolFullError`.

**The test** is `test_a_seal_that_has_lost_its_bytes_does_not_say_to_try_again`.

**The cost.** Code that caught `BusyError` around a seal must catch `LostError`.

The type stub also named `PoolFullError` for a grab that is larger than the whole pool. That grab raises `InvalidError`, as the stub now says and a test checks.
