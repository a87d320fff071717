# No command compared the wardens' keys with its own

**Who found it.** Independent tests of the operator's commands and chores, and of the [first fix for outdated files](bug-key-add-on-an-outdated-file.md).

**How it showed.** In four ways.

- `key status` and `doctor` passed while a warden lacked the operator's key, and so obeyed everybody.
- With the nodes down, `key for-jobs` took a file that had missed half of a change, and gave the jobs a retired key.
- With the wardens down, `key add` took a file without the operator's key, and advised copying it to them.
- `key add` took a file that would have turned TLS off.

**The cause.** A warden only showed whether it admitted a file. The nodes reported their rule for TLS, but nothing looked at it.

**The fix.** A new request of level 14 gets a warden's rule for TLS and a fingerprint of each of its keys. A fingerprint is an HMAC of a constant under a random key of 256 bits, so it gives nothing away. The commands on keys judge a warden as they judge a node, and `key status` and `doctor` fail if a warden's operator's key is missing or differs.
`key add` and `key retire` refuse a file that demands less TLS than somebody does now. `key add` refuses a file without an operator's key while most wardens are silent. A file that has one needs no warden, since that key changes only together with the pool's, for which the nodes vouch. `key add` also brings the file's list of wardens up to date.

**What lost, and what remains.** Probing with keyrings that lack one key each would have needed no new request. But it cannot show that a warden has a newer key, and each `doctor` would have left a refusal in the wardens' logs. A warden of level 13 refuses the new request, so it is judged as before until it is restarted.

**The cost.** `doctor` asks the wardens one more question. To turn TLS off, an operator must now copy the file before changing the key, or give `--force`.

**The tests.** `the_checks_fail_until_every_warden_has_the_operators_key`, and the cases `key_status_passes_while_wardens_lack_the_operators_key`, `for_jobs_takes_a_half_outdated_file_while_nodes_are_down`, `key_add_without_wardens_drops_the_operators_key` and `key_add_accepts_a_file_without_tls`.
