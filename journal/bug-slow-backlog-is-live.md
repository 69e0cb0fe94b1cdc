# A slowly sent backlog played as live

- **Found by:** A model tester (history).
- **Symptom:** After a pause of 10 s and a catch-up at 1.2 times the rate, parts up to 6.8 s old were `live`.
- **Cause:** A backlog ended after 2 s below 1.5 times the average rate.
- **Fix:** It ends when the source has made it up, or makes up less than 0.2 s in 10 s ([design](input-age.md)).
- **Cost:** Without MPEG-TS timestamps, a slow catch-up that coincides with a lower bitrate still looks like a dropped backlog.
- **Test:** `a_slowly_sent_backlog_never_looks_live`.
