# A relay exceeded a small memory limit

- **Found by** a model tester of the operator's tools.
- **Symptom.** With `limits.memory_mb = 64`, four channels of 8 Mbit/s and 200 suspended viewers took a relay to 91 MB. At 128 the same load
  peaked at 115 MB.
- **Cause.** Each archive buffer must hold the largest segment, 32 MiB, and the code takes 21 MB. Neither shrinks with the limit.
- **Fix.** A limit under 128 is a configuration error. Smaller buffers would refuse segments that the publisher may send.
- **Cost.** Such a configuration needs an edit before the upgrade.
- **Test.** `memory_limit_below_the_minimum_is_refused`.
