# Two seeds gave a page twice, and a panic

**Found by** [a campaign of the simulator](runs/a-million-seeds.md): seeds 1100007654 and 1100028521 of `garbage`. Its record blamed damage to a word that has no checksum.

**Cause.** Both seeds *forge* a batch: they change its page ids and mend its checksum, as only a holder of the key can. Without the forgeries both pass, and the second has no other corruption.
The panic was the simulated worker's. It kept one handle for each page, and so returned one handle twice.

**Fix.** The worker returns each grab by its own handle. The product is unchanged, so a forged batch still gives a page twice, and slot, lease and owner words still have no checksum.

**Test.** `a_forged_batch_that_names_a_page_twice_causes_no_panic`.
