# repeated-deletion-skips-records

**Found by** an independent tester (a model) of the HTTP API, by reading, and then on real processes.

**Symptom.** The first request of Python's `delete_range` was lost, and another client added 500 records to a range of 2,000. The call returned 2,000, but 452 old records remained. Without new records, none did.

**Cause.** A repeat counts its page at `atPosition`, and deletes that page's range at a current snapshot. There, newer records count toward the limit of 2,048, so the deletion ended early. The response had the counted page's `next`.

**Fix.** The page ends where the deletion has ended, with the count of that part. Deleting the rest in further transactions would have made a page no longer atomic.

**Test.** `test_deletes_all_old_records_in_repeat_after_new_records_have_filled_its_page`, in both directions.
