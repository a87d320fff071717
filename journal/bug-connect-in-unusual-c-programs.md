# `keelring_connect` hung in a constructor, and crashed beside thread-local data

**Found** among the known issues.

**The hang.** `dlopen` holds the loader's lock while it runs a library's constructors. A connect there waits for a new thread. Rust registers that thread's destructors with `__cxa_thread_atexit_impl`, which takes the same lock.

The shared library is now linked without that function, so Rust uses a pthread key, as it does on musl. The function's purpose is to keep a library loaded, and ours is never unloaded.

**The crash.** glibc takes a program's thread-local data out of each thread's stack. So 1.8 MB of it left our threads too little of their 2 MiB. The thread that reloads keys has only 384 KiB. The client's threads now come from [one place](../crates/verbs/src/threads.rs), which adds the size of that data. They no longer obey `RUST_MIN_STACK`.

A build with little optimisation also overflowed a caller's stack of 64 KiB, in `a_small_stack_is_enough`. It copied an array of 16 KiB several times. That array is now made on the heap.

**The static library.** `scripts/install-c` renames that function's symbol in `libkeelring.a`, and `keelring.pc` adds `-z nodelete`.
Putting `--wrap` into `keelring.pc` lost. It applies to the whole link, so it would also hide the function from a static `libstdc++`.

**Still open.** A library that has the Rust crate inside it still hangs in its constructor, unless it is linked with `-Wl,--wrap=__cxa_thread_atexit_impl,-z,nodelete` too. Only glibc 2.36 and numeric addresses were tried. A look-up of a name may load a library, and older versions of glibc take the lock in more places.

**Tests.** `crates/ffi/tests/hosts.rs`. The case `static_connect_hangs_in_a_constructor` tries the installed static library.
