# A server that had moved came back without its rack

**Found by** an independent test of the operator's tools.

**How it showed.** A server got another address, and was later removed and added again. It had no rack then, and the loss of its real rack took a fifth of the parcels with two copies.

**Cause.** The map knows only the address under which a server has joined, so the returning server passed for a new one.

**Fix.** Once a server that may have had a rack has left a pool with racks, `server add` needs `--rack` for every address whose rack it does not remember. A note of the last route in the pool file would miss the file's other copies.

**Cost.** In such a pool, a truly new server needs `--rack` too. So it does once an added server was formatted again, which looks like a replacement at the same address.

**Test.** `a_server_whose_rack_is_forgotten_returns_only_with_one`.
