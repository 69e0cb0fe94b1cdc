# A live publisher exits when its relays block the channel, although others admit it (open)

- **Found by:** A model tester (fetch fixes). 0.5.0 shows it too.
- **Symptom:** 38 of 48 relays blocked a channel, and then those that its publisher used. It exited 1, although four relays had never
  blocked it. A restart found them and saved everything.
- **Cause:** Ten refusals, with those of most relays that had accepted, count as a denial by the network. The earlier refusals already
  made ten, so the remaining ranks were not dialled.
- **Not tried:** Finishing the walk first, as a start does. It was found too late to test how that delays the exit after a real denial.
- **Test:** `known_issue_live_publisher_that_its_relays_block_does_not_try_the_remaining_ranks`.
