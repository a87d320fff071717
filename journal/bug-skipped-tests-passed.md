# Tests that could not be set up passed in silence

**Found by** an independent review of the checks. Over twenty tests of old memory and full file systems returned early if a namespace or a mount failed, and Rust's test runner hid their note.

**Fix.** The note goes straight to the job's log. `scripts/test` then asks the machine for all those rights itself. If it gets them, the job fails. Otherwise its verdict is `skipped`, with the machine's refusal.

**Test.** By hand, a job that only says `SKIPPED` failed as root, and was `skipped` as nobody.
