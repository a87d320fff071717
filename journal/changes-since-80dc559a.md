# Each change since commit 80dc559a

[The changelog](../CHANGELOG.md) has what a user must do. This list continues [the earlier one](changes-since-94b4ce5a.md). Each line leads to its bug's cause, fix and cost.

- Fixed: [A short cut cost running clients their leases in a large pool](bug-cut-cost-leases-in-a-large-pool.md)
- Fixed: [Copying the pool file made Dask call a sound shuffle lost](bug-dask-copy-of-the-pool-file-lost-a-shuffle.md)
- Fixed: [A server's loss cancelled a Dask job whose input had been scattered and persisted](bug-dask-dropped-a-persisted-input.md)
- Fixed: [The loss of a lingering manifest ran a finished Dask job's inputs again](bug-dask-lost-manifest-repeated-a-job.md)
- Fixed: [One Dask worker with an old key made every shuffle run twice](bug-dask-one-worker-restarted-every-shuffle.md)
- Fixed: [Dask took an unchanged masked array for other rows](bug-dask-refused-an-unchanged-masked-array.md)
- Fixed: [With no fault, a second Dask query on scattered data was cancelled](bug-dask-second-query-was-cancelled.md)
- Fixed: [After a server's loss, a Dask job swapped rows that the program had read](bug-dask-swapped-rows-that-were-read.md)
- Fixed: [Dask took one run's digests for proof about another](bug-dask-trusted-another-runs-digests.md)
- Fixed: [With no fault, a Dask job got the previous batch's rows](bug-dask-worker-ignored-a-new-scatter.md)
- Fixed: [`except keelring.LostError` did not catch a Dask job's loss](bug-dask-wrapped-its-losses.md)
- Fixed: [`group end ""` ended a running job's group](bug-empty-name-ended-other-groups.md)
- Fixed: [Empty puts failed beside an empty server](bug-empty-put-stayed-with-a-full-table.md)
- Fixed: [`key for-jobs` overwrote another pool's file](bug-for-jobs-overwrote-another-pools-file.md)
- Fixed: [The advised format after a power cut reset the pool's lease and seats](bug-format-reset-the-lease.md)
- Fixed: [A free during a drain never ended](bug-free-waited-for-an-emptied-server.md)
- Fixed: [A killed freer that had no seat leaked its parcel](bug-freer-without-a-seat.md)
- Fixed: [A parcel that was `Gone` came back](bug-gone-parcel-came-back.md)
- Fixed: [Groups expired while an interrupted upgrade waited](bug-groups-expired-in-an-interrupted-upgrade.md)
- Fixed: [Clients that had kept asking kept returned pages for seconds](bug-idle-clients-kept-returned-pages.md)
- Fixed: [Intact groups became `PartlyLost` after an addition, or beside emptied servers](bug-intact-groups-became-partly-lost.md)
- Fixed: [`key add` on an outdated file admitted a retired key again](bug-key-add-on-an-outdated-file.md)
- Fixed: [The lab left overloaded clients out of its share of misses](bug-lab-left-overloaded-clients-out.md)
- Fixed: [After a reconnect, a submitted write landed in another process's pages](bug-late-write-after-a-reconnect.md)
- Fixed: [Listed pairs vanished with one server](bug-listed-pair-had-one-root.md)
- Fixed: [Many groups that ended together never ended](bug-many-groups-never-ended.md)
- Fixed: [Confirmed pairs hid on two covered servers](bug-pairs-hid-on-two-covered-servers.md)
- Fixed: [A read of many parcels outlasted its timeout](bug-read-of-many-parcels-outlasted-its-timeout.md)
- Fixed: [A few readers of a large pool choked themselves](bug-readers-choked-themselves.md)
- Fixed: [A format that was refused had already erased the pool](bug-refused-format-had-erased-the-server.md)
- Fixed: [After a recover, repairs stopped and lists left out living pairs](bug-repairs-stopped-after-a-recover.md)
- Fixed: [A round of moves left no room for its own index](bug-round-used-up-its-index-room.md)
- Fixed: [A barrier stage ran in part, and hung](bug-spark-barrier-stage-ran-in-part.md)
- Fixed: [Spark kept outputs that had got a lost shuffle's rows from the cache](bug-spark-cache-readers-made-no-claim.md)
- Fixed: [After an early clean-up, Spark mixed two runs of a shuffle](bug-spark-clean-up-forgot-the-sums.md)
- Fixed: [A read after a task's end passed for a damaged block](bug-spark-late-read-blamed-the-executor.md)
- Fixed: [The loser of a speculative race failed a Spark query](bug-spark-loser-of-a-race-failed-a-query.md)
- Fixed: [Spark's outputs outlived the cached block that they were made from](bug-spark-outputs-outlived-their-cache.md)
- Fixed: [A JVM's second Spark context read a file with the first one's index](bug-spark-second-context-read-a-stale-index.md)
- Fixed: [A Spark task's wait for room renewed itself](bug-spark-wait-for-room-renewed-itself.md)
- Fixed: [`status` said that no copy was lacking, and one rack's loss took pairs](bug-status-hid-pairs-in-one-rack.md)
- Fixed: [A server counted as swept while an ended group had strays there](bug-sweep-passed-an-ended-group.md)
- Fixed: [A writer on a drained server reported its lost lease for ever](bug-writer-reported-a-loss-for-ever.md)
- Fixed: [A plain P2P shuffle kept an input's first rows](bug-dask-p2p-kept-an-inputs-first-rows.md)
- Fixed: [Spark missed some results that had a lost cache's rows](bug-spark-gave-up-sound-outputs.md)
