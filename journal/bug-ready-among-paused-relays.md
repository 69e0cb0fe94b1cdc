# A relay's page said "Ready" with four of six relays paused

- **Found by:** a model tester of the web pages.
- **Cause:** `minority` follows leases, which take 15 minutes to show an outage. "Control links" counted connections, of which a neighbour has two.
- **Fix:** `neighbours_silent` reports that over half of the hash-chosen neighbours do not answer, and the page says how many do. Up to nine relays, that is exactly a minority.
  With a fifth of a large network gone, 1% of the relays report it until those leases lapse (calculated).
- **Failed attempt:** counting the links of the kind `Preferred` gave a false report on three real relays. A link to a bootstrap address keeps its kind if the roster arrives first, so the count is by relay ID.
- **Tests:** `relay_reports_that_four_of_six_are_paused` and `paused_neighbours_count_as_silent_within_seconds`.
