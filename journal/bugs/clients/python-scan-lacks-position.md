# python-scan-lacks-position

**Found by** an independent tester (a model).

**Symptom.** An overtaken feed recovers from the position of a table scan, which a Python program could not get.

**Cause.** `scan_table` was a generator of records, and dropped the position of each page.

**Fix.** It returns an iterator with the property `position`, which also works for an empty table.

**Cost.** None.

**Test.** `test_reports_position_of_table_scan_even_without_records`.
