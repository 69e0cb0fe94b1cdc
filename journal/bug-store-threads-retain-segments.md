# Each store thread kept the memory of its largest segment

- **Found by** CI.
- **Symptom.** A relay of one 20 Mbit/s stream peaked at 100.3 MB, against the test's limit of 100. Release builds used
  76 to 85 MB in five runs, and 0.5.0 used 63 to 79.
- **Cause.** Each of five store threads kept its buffer, and glibc kept as much again in each thread's arena. Scrubbing
  probably raised it, by giving more threads a read. The stopped viewers of that test account for only 7 MB.
- **Fix.** Buffers over 1 MiB are freed after use, and glibc's mapping and trimming thresholds are fixed at 1 MiB.
  Six runs of each variant, in the test profile: 81 to 93 MB before, 82 to 99 with freeing alone, and 67 to 76 with both.
  One arena gave 61 to 65, but makes all cores share one lock. Disabling huge pages changed nothing.
- **Cost.** A segment over 1 MiB needs one more memory mapping for each read and write.
- **Test.** `a_20_mbit_stream_arrives_whole_beside_viewers_that_stop_reading`, unchanged.
