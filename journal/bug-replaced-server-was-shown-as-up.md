# A replaced server was shown as up

**Who found it.** The review of commit 5e5ad6e, which listed the bugs that were known then.

**How it showed.** A node served a region that a later format had replaced. Clients refused it, but `status` said "up" and succeeded. `audit`, `top`, the metrics and so the alert `KeelringServerDown` were wrong too.

**Cause.** Those commands looked at each region by itself. Only the other servers' settings say that a region was replaced.

**Fix.** They all ask `Configuration::refusal`, which also covers a region of another founding. `group end` fails beside such a region, since the group may have pages in the right one.

**Tests.** `every_view_of_the_pool_refuses_a_region_that_was_replaced` and `a_pool_from_a_copy_of_the_file_is_told_apart_by_its_founding`.

**Cost.** None. `top` and the metrics read the settings every 2 s, as before, and so can be that late.
