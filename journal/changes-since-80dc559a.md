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
- Level 14 has notes in seats, packed maps, shut shares, one more table of the log, three requests to wardens, and an old operator's key in the pool file.
- Fixed: [After a short stall, an added server got the default lease](bug-added-server-got-the-defaults-after-a-stall.md)
- Fixed: [Added wardens hid a cut-off majority from `warden remove`](bug-added-wardens-hid-a-cut-off-majority.md)
- Partly fixed: [A running client did not follow its pool file](bug-client-did-not-follow-its-file.md)
- Fixed: [A client that lacked only its link to the leader could use no group](bug-client-needed-its-link-to-the-leader.md)
- Fixed: [A healthy client read its pool file unasked](bug-client-read-its-file-unasked.md)
- Fixed: [Copies stayed uncounted after a warden's move](bug-copies-stayed-uncounted.md)
- Fixed: [A server's loss cancelled a Dask job whose persisted step was still running](bug-dask-dropped-the-input-of-a-pending-step.md)
- Fixed: [Dask's kept inputs met later scatters of the same names, in three more ways](bug-dask-kept-inputs-met-later-scatters.md)
- Fixed: [Renaming Dask's spilled inputs killed or stalled their worker](bug-dask-rename-read-spilled-inputs.md)
- Fixed: [A deposed leader lowered a server's mark](bug-deposed-leader-lowered-a-mark.md)
- Fixed: [`doctor` advised a format that the wardens were about to do](bug-doctor-advised-a-needless-format.md)
- Fixed: [`doctor` and `server add` waited for a silent server again and again](bug-doctor-waited-for-a-silent-server.md)
- Fixed: [Beside a drain, no repair or other drain counted as ended](bug-drain-kept-a-repair-open.md)
- Fixed: [A drain silently stopped all puts of pairs](bug-drain-stopped-puts-of-pairs.md)
- Fixed: [A drain was refused for pairs that had been freed](bug-drain-was-refused-for-freed-pairs.md)
- Partly fixed: [Empty shares stopped a repair](bug-empty-shares-stopped-a-repair.md)
- Fixed: [Every job could change an upgraded pool, and a leaked operator's key stayed valid](bug-every-job-could-change-the-pool.md)
- Fixed: [Beside dead waiters, the only asker got a trickle](bug-fed-client-never-skipped-dead-waiters.md)
- Fixed: [A caller that asked every 0.6 s waited for 1.2 s](bug-first-debt-waited-for-a-tick.md)
- Fixed: [A flipped bit in a seat's counters passed for a restore](bug-flipped-counter-passed-for-a-restore.md)
- Fixed: [A flipped bit in the extent shortened a list](bug-flipped-extent-shortened-a-list.md)
- Fixed: [A flipped bit in a holder word hid a running member](bug-flipped-holder-word-hid-a-member.md)
- Fixed: [A flipped bit in the settings word hid a server's free pages](bug-flipped-settings-word-hid-free-pages.md)
- Partly fixed: [A flipped bit in a share's word ended a group](bug-flipped-share-word-ended-a-group.md)
- Fixed: [A format of blank servers needed the pool's settings again](bug-format-needed-the-settings-again.md)
- Partly fixed: [A nearly full map stopped every repair](bug-full-map-stopped-every-repair.md)
- Fixed: [`group end` advised a repeat that ended the next job's group](bug-group-end-advised-a-repeat.md)
- Fixed: [Groups expired after an upgrade that was interrupted at its very end](bug-groups-expired-before-an-upgrades-report.md)
- Fixed: [Servers from number 255 on admitted nobody behind NAT](bug-high-numbers-behind-nat.md)
- Fixed: [Wardens whose pool file hung never watched a new server](bug-hung-pool-file-blinded-the-wardens.md)
- Fixed: [A group that its job had left never expired after `upgrade --lost`](bug-joined-group-awaited-a-lost-server.md)
- Fixed: [Ordinary joins passed for a rollback](bug-joins-passed-for-a-rollback.md)
- Fixed: [`key add` wrote a file that level 13 could not read](bug-key-add-locked-level-13-out.md)
- Fixed: [A server that was converted late got the default lease](bug-late-upgrade-got-the-default-lease.md)
- Fixed: [Lists needed an index that reads could do without](bug-list-needed-the-latest-index.md)
- Fixed: [Long lists and frees never ended during a drain](bug-long-calls-never-ended-in-a-drain.md)
- Fixed: [One lost probe hid a paused client's end](bug-lost-probe-hid-an-end.md)
- Fixed: [A warden's metrics used up its files](bug-metrics-used-up-a-wardens-files.md)
- Fixed: [A new command made wardens of level 13 panic](bug-new-command-crashed-wardens-of-level-13.md)
- Fixed: [A new key made each client dial every server](bug-new-key-dialled-every-server.md)
- Fixed: [A new leader evicted nobody beside a silent server](bug-new-leader-evicted-nobody.md)
- Fixed: [A node stopped although it could not write its region back](bug-node-stopped-without-its-region.md)
- Fixed: [An older pool file failed after a number had gone to another machine](bug-older-file-after-a-renumbering.md)
- Fixed: [An original undid seals and frees on its copy](bug-original-undid-work-on-an-assumed-copy.md)
- Partly fixed: [A transparent proxy's end passed for its client's](bug-proxy-passed-for-its-client.md)
- Fixed: [A repeated Python `write` appended its bytes twice](bug-python-repeated-write.md)
- Fixed: [Python reported a loss for a seal that may have succeeded](bug-python-seal-reported-a-loss.md)
- Fixed: [A rebuild forgot a longer keep time](bug-rebuild-forgot-a-longer-keep-time.md)
- Fixed: [A rebuild revived an ended group, and then ended it under its next job](bug-rebuild-revived-an-ended-group.md)
- Fixed: [`warden add` succeeded although every warden had refused it](bug-refused-warden-add-succeeded.md)
- Fixed: [A relayed command was refused after a change of key](bug-relay-was-refused-after-a-change-of-key.md)
- Fixed: [Wardens that were removed while they were only cut off went on deciding](bug-removed-wardens-went-on-deciding.md)
- Partly fixed: [A client lost one lease while it renewed the others](bug-renewing-client-lost-a-lease.md)
- Fixed: [A repair freed the pages of intact parcels](bug-repair-freed-intact-parcels.md)
- Fixed: [`warden remove` failed when it was repeated](bug-repeated-warden-remove-failed.md)
- Fixed: [A scratch directory started under a timeout that could cost every file](bug-scratch-started-under-a-fuse-timeout.md)
- Partly fixed: [A node's short lives added up against a distant client](bug-short-lives-added-up.md)
- Fixed: [Four deaths of executors with caches aborted a stage](bug-spark-deaths-used-up-a-stages-attempts.md)
- Fixed: [Spark's driver kept a record of every reduce task](bug-spark-driver-kept-every-reader.md)
- Fixed: [A wide Spark task's index filled its heap](bug-spark-index-filled-the-heap.md)
- Fixed: [A job's `FileSystem.closeAll()` closed the overflow's client](bug-spark-job-closed-the-overflows-client.md)
- Fixed: [The overflow shared Hadoop's cached client with the job](bug-spark-overflow-client.md)
- Fixed: [An executor's own pause counted as a silent overflow path](bug-spark-pause-counted-as-a-silent-overflow.md)
- Fixed: [Spark released an executor that had a shuffle's only files](bug-spark-released-an-executor-with-files.md)
- Fixed: [A silent overflow path hung Spark's queries](bug-spark-silent-overflow.md)
- Fixed: [A drain that lacked room advised an eviction](bug-stuck-drain-advised-an-eviction.md)
- Fixed: [A trial pool's region ended a real lease](bug-trial-pool-ended-a-lease.md)
- Fixed: [A removed server's parcels gave `Busy` beside any silent server](bug-unrelated-outage-hid-a-loss.md)
- Fixed: [A warden refused to start at its machine's secondary address](bug-warden-refused-a-secondary-address.md)
- Fixed: [No command compared the wardens' keys with its own](bug-wardens-keys-were-never-compared.md)
- Fixed: [A leaving Dask worker failed the readers of its overflow](bug-dask-leaving-worker-failed-a-reader.md)
- Faster: [A woken grab](1420-a-woken-grab-waits-for-two-misses.md), and [one whose reserve has run out](1421-a-fast-grab-moves-on.md)
- Changed: [Grabs do not wait for a slow or silent server's pages](1410-no-wait-for-a-sick-servers-pages.md)
- Changed: [A waiter with many lenders polls each less often](1403-a-waiter-with-many-lenders.md)
- Partly fixed: [Repairs were slow between machines](bug-repairs-were-slow-between-machines.md)
- Partly fixed: [A running client ignored its file's demand for TLS](bug-client-ignored-its-demand-for-tls.md)
- Fixed: [A deleted region on a hugetlbfs was lost](bug-deleted-huge-region-was-lost.md)
- Fixed: [A drain took a running job's places](bug-drain-took-a-running-jobs-places.md)
- Partly fixed: [A join tied a group to another server](bug-join-tied-a-group-to-another-server.md)
- Partly fixed: [One change of racks put every rack in doubt](bug-one-change-of-racks-doubted-all.md)
- Fixed: [A group without a name expired early](bug-nameless-group-expired-early.md)
- Fixed: [`accept-loss` promised whole groups in vain](bug-accept-loss-promised-whole-groups.md)
