# A relay's heap kept growing after two hours

- **Found by:** a model tester of the limits: about 1 MB an hour in a show of five hours, on real processes.
- **Cause:** the digests of stored headers were bounded only by their number, 18 MB, and so outlived their segments by many hours.
- **Fix:** a generation of digests also ends after half the retention.
- **Test:** `heap_of_a_home_stops_growing_after_the_retention`, in virtual time at five parts a second. From 2 to 4 hours, what only one relay holds grew from 2.21 to 2.94 MB, and now from 1.89 to 1.98 MB.
  The two figures are of different homes, and the remainder was not traced.
- **Cost:** a replayed header that is over an hour old may need a read from the disk.
