# A node's start deleted a user's file

**Found by.** An independent test of the operator's tools.

**Symptom.** A node that started on the region `job` deleted an unrelated file `job.stop`.

**Cause.** A start removes the receipt of the last stop. Only the token's name was checked first, and only after the region had been made or wiped.

**Fix.** A node refuses to start if either name belongs to anything but an empty file. It looks before it writes to the region.

**Cost.** None is known. An empty file of that name still passes for the node's own.

**Test.** `a_start_replaces_no_file_that_has_the_name_of_its_token_or_receipt`.
