# The versions of the format and the wire did not rise

**How it showed.** An independent tester of the operator's tools ran the programs of ea04bdd8 on the regions of b976c560. `status` and `audit` passed, and a live group was listed as empty. Mixed programs said that the other had another key.

**The cause.** Both commits say format 6 and wire 5, although the names of groups and the handshake differ. We had changed both without a new number, because neither was released.

**The fix.** The format is now version 7, and the wire is version 6. [The guide for contributors](../CONTRIBUTING.md#what-a-change-needs) asks for a new number even between releases.

**The tests.** `each_kind_of_bad_header_gets_its_own_error` and `a_client_of_the_previous_wire_version_is_told_the_nodes`.

**The cost.** An upgrade needs all programs restarted together, and `keelring format --force`.
