# Rewriting the pool file dropped its access list, and could record an older limit

**Who found it.** An independent tester of the operator's tools suspected both from the code. Two tests then showed them.

## The access list

**The cause.** A command replaces the file with a new one, and copied only the owner, the group and the mode. A service that could read the file through a POSIX access list was locked out. The list's mask became the rights of the file's group, which could then read the key.

**The fix.** The new file gets the old file's list, or none if that had none.

**The test.** `a_file_that_is_replaced_keeps_its_access_list_and_inherits_none` in [`file.rs`](../crates/keelring/src/pool/file.rs).

## The order of limits

**The cause.** `limit` changed the pool, and then wrote its own value into the file. Two commands could reach the pool in one order and the file in the other. A power cycle then brought the earlier limit back. `limit --save` could overwrite a later limit in the same way.

**The fix.** The command reads the limit back from the pool, and records that. If another command has replaced the file meanwhile, it reads again. It holds no lock while it waits for a server. If too few servers answer that read, it records its own value.

**The test.** `the_file_gets_the_later_of_two_limits` in [`changing.rs`](../crates/cli/tests/commands/changing.rs).

**The cost.** Each change reads the settings once more, and replaces the file even if its contents stay the same.
