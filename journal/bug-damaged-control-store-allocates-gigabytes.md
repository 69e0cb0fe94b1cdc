# One damaged byte of the control store cost 4 GB of memory at start

- **Found by** the new fuzz target `control_store`.
- **Symptom.** Opening the store used 4.2 GB before it reported corruption. A relay on a small machine would be killed at each start.
- **Cause.** The integrity check ran after the open, and redb's open follows page numbers that no checksum has verified.
- **Fix.** redb's own option runs the same check during the open.
- **Cost.** None: the check ran at each start before.
- **Test.** `damaged_page_number_is_detected_before_its_page_is_allocated`.
