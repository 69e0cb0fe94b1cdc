# `gust cluster up` with fewer relays was ready, and confirmed no read

- **Found by:** a model tester, on real processes.
- **Symptom:** four relays in the directory of ten were a minority for 24 hours.
- **Cause:** the omitted relays stayed members.
- **Fix:** they start once more and leave as `gust relay leave` does. A file in each one's directory records that.
- **Rejected:** only signing their departures. They may have the only copies of saved video.
- **Test:** `smaller_cluster_confirms_reads_and_keeps_the_saved_video`.
