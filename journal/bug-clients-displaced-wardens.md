# Clients displaced the wardens' own connections

**Found by** an independent test of the commands' reports.

**How it showed.** Three wardens had 64 files each, and 100 clients kept joining groups. A restarted warden said that it waited for one that was running, and the lead changed hands for no reason.

**Causes.** Clients and wardens shared one table of connections, in which the oldest gives way. That table also took half of all files, although a warden needs about 30 for itself.

**Fix.** A connection moves to a table of its own with its first message between wardens. Clients get half of the files that the warden does not need.

**Test.** `clients_displace_no_other_warden_from_one_that_has_few_files`, with a planted bug.
