# A write to a page that had memory got `NoSpace`

**Who found it.** The review of commit 5e5ad6e, which listed the bugs that were known then.

**How it showed.** On a full tmpfs, a client submitted a write to a written page and then one to a fresh page. Both failed, although the first had often landed.

**Cause.** There were two. A poll that found a completion and then a refusal reported only the refusal, so the pipeline blamed the list that had completed. And small jobs share a list, which a node refuses as a whole.

**Fix.** A TCP channel reports its completions first, and the refusal at the next poll. A job gets `NoSpace` only if it was alone in the refused list. The jobs of a shared list are posted again, each in a list of its own. That mark is on the job and not on the pipeline, so later jobs share lists as before.

**Tests.** `a_refusal_does_not_hide_the_completion_before_it` and `a_write_to_a_fresh_page_fails_no_other_write`, in `crates/cli/tests/commands/full_file_system.rs`.

**Cost.** On a full file system each refused write costs a new channel, where a whole list of them cost one.
