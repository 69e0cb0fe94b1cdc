# A pipe confirms a `restart` gap over a standby's show

An expected failure and a model tester's script showed it: a pipe without a link to a registrar skipped the read quorum, and exited 0 in a minority.
It now reads the registrars at a random time within 5 minutes of the gap. If its output ends before that, it exits 4.

| Option | Result |
|---|---|
| Every pipe reads a quorum at the end | 150,000 pipes dial each registrar about 100,000 times at once (calculated), while the publisher registers its closing record |
| Exit 4 without a link | True, but every large audience would exit 4 after any restart of its streamer |
| The closing record says that the show was registered | Free for a healthy show, and still the way to remove the cost below. It needs a new signed field, and does not cover a raid or a signal. Not built |
| **Read at a random time, and exit 4 if that has not come** | Chosen. About 500 reads a second for 150,000 pipes (calculated, not measured) |

Cost: in an audience too large for the registrars' links, a pipe that ends within 5 minutes of a restart can exit 4 although nothing is missing.
Test: `pipe_without_a_link_to_a_registrar_does_not_confirm_a_restart_gap_over_a_show`.
