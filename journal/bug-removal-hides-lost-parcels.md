# A removal hid lost parcels

**Who found it.** The review of commit 5e5ad6e, which listed the bugs that were known then.

**How it showed.** After an orderly removal, a list lacked a lost parcel and gave no error.

**The cause.** The removed server's token was the only evidence of the loss.

**The fix.** The removal first notes the loss in the other servers' records.

**The test.** The simulator's suite `groups` runs `remove_the_proof_of_a_loss`.

[A group's identity](bug-group-identity.md) explains the design, and what it costs.
