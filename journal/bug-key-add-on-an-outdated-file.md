# `key add` on an outdated file admitted a retired key again

**Who found it.** An independent test of the operator's chores.

**How it showed.** An operator's copy of the pool file had missed the last change of key. `key add` said that the old key was still valid, and told the operator to copy the file everywhere. The servers then refused all running clients, and admitted the retired key.

**The cause.** The command edited the file, and asked nobody. `key retire` and `key for-jobs` gave the same advice about any file.

**The fix.** All three commands first ask every node and every warden. They refuse a file if a node has a newer key, if at least as many of those processes refuse it as admit it, or if it lacks any warden's operator's key. `add` and `for-jobs` also refuse a file that still has a key which a node has retired.
A minority that refuses the file is no obstacle, since it may itself have missed a change. If no node answers, nothing proves the file current, so `add` refuses unless it gets `--force`. `for-jobs` goes on in that case, because a new pool's files are written before it runs.

**What a test of the first fix found.** That fix asked only the nodes about the pool's key, and only a leader about the operator's. So `key add` accepted a file without the operator's key just after the leader's death. `for-jobs` wrote a retired key while the nodes were down. And one stale node of two made the current file "out of date". Each now has a case in `testing/known-issues/cases/commands`.
A file that has missed a change of TLS or of the wardens still passed, until [a later fix](bug-wardens-keys-were-never-compared.md).

**The cost.** Each of these commands now makes up to three handshakes with each node, and waits for those that are silent. `key add` on a stopped pool needs `--force`.

**The tests.** `no_command_on_keys_takes_a_file_that_has_missed_a_change`, `a_refused_command_has_changed_nothing`, and the case `key_add_on_an_old_file_cuts_clients_off`.
