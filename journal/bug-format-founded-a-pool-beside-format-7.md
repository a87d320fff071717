# A format founded an empty pool beside one of format 7

**Found by** an independent test of the operator's tools. A server rebooted during an upgrade, and was formatted as `status` said. The wardens adopted that empty pool, and a job listed 0 of 60 parcels with no error.

**Cause.** A server of format 7, or with an unfinished upgrade, counted as one without a map. So the pool looked lost, and the format founded another.

**Fix.** No unforced format founds a pool beside such a server. With `--force`, the command must cover all servers, since force for one region is no order to give up the others. `status` and `doctor` advise `upgrade --lost` for the blank server.

**Cost.** None.

**Test.** `a_blank_server_founds_no_pool_beside_one_that_awaits_its_upgrade`, with the planted bug `founding-beside-an-old-pool`.
