# `warden add` succeeded although every warden had refused it

**Who found it.** An independent test of the operator's commands.

**How it showed.** The command got a file without the operator's key. Each warden logged a refusal, but the command wrote the new list into the file. Once the new wardens ran with that file, the old ones changed over to the list that they had refused.

**The cause.** A refusal counted as silence, and silence as consent. And the wardens took a wanted list from any other warden, whether or not that had the operator's key.

**The fix.** The command first asks every warden whether it would obey, and tells none unless all that answer would. A later refusal fails it too, and so does a warden with another pool key. If nobody answers, it says that only the file has the change.
A warden drops the wanted list from the questions of a warden that has not proved the operator's key.

**What lost.** Shunning a warden without the key altogether. A running pool gets its first operator's key one warden at a time, and would lose its leader meanwhile. So a *listed* warden that lacks the key can still be given a list, and its answers pass that on. `doctor` fails for such a warden.

**The cost.** Two more rounds of questions, each of which waits up to 3 s for a frozen warden.

**The tests.** The case `warden_add_succeeds_without_the_operators_key`. `a_warden_without_the_operators_key_brings_no_list_with_it` covers the second cause, with the planted bug `any-warden-changes-the-list`. `no_command_changes_the_pool_with_a_jobs_an_outdated_or_another_pools_file` runs fifteen commands with five wrong files.
