# `key for-jobs` overwrote another pool's file

**Who found it.** An independent test of the operator's tools.

**How it showed.** Two pools had the default name. The second pool's `key for-jobs` replaced the first pool's file for jobs, whose jobs then found their groups empty.

**The cause and the fix.** The guard compared only the names. It now compares the ids too. Two pools that both have no id, and have the same name, still look alike.

**The tests.** `the_file_for_jobs_of_another_pool_of_the_same_name_is_not_replaced`, and the case `for_jobs_overwrites_another_pools_file`.
