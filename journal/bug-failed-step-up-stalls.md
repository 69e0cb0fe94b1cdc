# A failed step up stalled a pipe on a steady link

- **Found by:** a model tester, on real processes behind shaped links.
- **Symptom:** With renditions of 6 and 0.31 Mbit/s, viewers on 0.8 to 1 Mbit/s were live for 79 to 94% of a minute.
- **Cause:** A step up was cancelled in time, but the source and its hedge had each written over 150 kB to their
  sockets. That filled the link for 7 s, every relay missed its deadline, and the hedges kept the link full.
- **Fix:** Such a step up closes the suppliers' connections, as a step down does. After a failure, a rendition of over
  three times the delivery rate is tried only every four minutes. Eight viewers of eight then had no gap.
- **Attempts:** Judging the overload by the rate estimate before the step left 76 to 100%: a new connection's estimate
  was up to 150 times too high. The bytes received during the step now decide. Reconnecting whenever those were few
  was slightly worse in `renditions.toml`, where relays are the cause, so the link is assumed to carry the playing rendition.
- **Cost:** A failed step still delays play by about a second, and now takes two handshakes.
- **Test:** `step_up_that_overloads_the_link_closes_the_connection_with_its_parts` and
  `failed_steps_up_do_not_stall_steady_slow_links`. Nine simulated seeds were 94.3 to 96.9% live before, and eight are now 100%.
- **Open:** The ninth is 99.8% live. With five clusters on three cores, one real viewer of 24 was 93% live, and the others 100%.
  The cause was not traced. Since [bug-failover-cancels-its-winner.md](bug-failover-cancels-its-winner.md), none of 200 simulated seeds misses
  99.9%, against 1 of 60 before. That is weak evidence, and the real run was not repeated.
  Test: `automatic_quality_keeps_steady_slow_links_live`.
