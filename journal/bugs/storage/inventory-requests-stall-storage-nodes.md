# inventory-requests-stall-storage-nodes

**Found by** a developer (a model), in a rerun of all reproductions. **Fixed.**

**How it showed.** `core-checkpoint-with-paused-replica-stops-shard` failed once, with other symptoms than its own bug: two minutes into the run, both live storage nodes sent no heartbeat for over 30 s, and logged nothing.
Eight repeats passed, so it looked like a fault of the machine. With three or four runs at a time on five CPUs, three of eleven had commit gaps of 10 to 22 s.

**Cause.** Each file of a checkpoint is a `Publication`, which asks all storage nodes for their free space, and repeated that every 100 ms until a quorum had answered.
The reply is an `Inventory`, which lists every file of the node. Readers that lack memory upload dozens of small files at once, and the nodes had about 1,000.
Once the replies took over 100 ms, the repeats arrived faster than the event loop answered them. In a profile of a stall, `handleInventoryRequest` had about 75 samples a second, and 5 before it.

**Fix.** `FilePublisher` repeats one request for all publications that wait. A publication accepts the reply to any request that is not older than itself. No message has changed, and it costs nothing.
Three further runs at a time had gaps of at most 1.5 s, with up to 1,335 files.

**Not changed.** The first request of each publication, each allocation and each deletion still cost time in proportion to the node's files. None of them is repeated while it waits.

**Test.** `FileClientTest.repeatsOneInventoryRequestForAllPublications` counts 550 requests without the fix, and allows 11.
