# Python aborted at its exit

**Found by** an independent test of the client libraries. A finished program died of SIGABRT in 102 of 240 exits, if a daemon thread was in `stats()` or `writer()`.

**Cause.** These calls run Python code beneath Rust's frames. Before 3.14, an exiting interpreter ends a thread that wants the GIL back with `pthread_exit`. That unwinds the stack, and Rust aborts. PyO3 guards only the places where it takes the GIL itself.

**Fix.** Reports and file objects are made through `call_python`, which parks the thread when it is unwound, as Python 3.14 does. Building reports without `json` would have left the file objects exposed. The fix adds no work to a call.

**A second find.** A later independent test aborted the exit with a `pathlib.Path` as an argument, because PyO3 ran its `__fspath__`. Paths now go through `call_python` too, in both directions.

**A third find.** PyO3 also runs a program's own `__index__`, `__float__` or sequence methods while it converts an argument, and `__del__` when it drops an item. A guarded type for each of some sixty arguments would be easy to forget for the next one. So the linker's `--wrap` sends the module's calls of those eight functions of Python through the same guard. Our first wrappers were `extern "C"`, and a forced unwinding skipped their guards. This costs one more call for each conversion.

**Test.** `tests/test_exit.py` holds a thread in such code during a slow exit. Each case failed before its fix.
