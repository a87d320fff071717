# A command removed the successor of its server

**Who found it.** The review of commit 5e5ad6e, which listed the bugs that were known then.

**How it showed.** A `server remove --force` was suspended. Somebody else removed that server, and added a machine that got its number. The first command went on, and removed the new machine with its holders. A command that named the old address did the same.

**Cause.** Commands went by number, and checked nothing again inside their atomic edit.

**Fix.** The edits of a drain, an undrain and a forced removal check that the number still has the same addition. A forced removal also checks that the server is still draining. A command carries the address that it means, and an old address never names a number that has been used again.

**Tests.** The scripts `hold_up` and `name_an_earlier_machine` in the simulator's suite `foundings`, the planted bug `command-strikes-a-successor`, and `an_old_address_does_not_name_the_machine_that_has_its_number`.

**Cost.** In the Rust interface, a drain, removal or confirmation is refused if the `Pool` has an earlier machine's address for that number.
