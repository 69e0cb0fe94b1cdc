# A fetch called a backlog expired that had just been saved

- **Found by:** a model tester (record), on real processes.
- **Symptom:** a backlog was saved two hours after the live segments that followed it. A fetch dropped its 20 segments as expired, with exit 0.
- **Cause:** at an expired hole inside a broadcast, the fetch started again behind it, and gave everything before it the hole's reason.
- **Fix:** a restarted publisher signs a [resumption](bug-fetch-spans-abandoned-segments.md) after each hole in its spool, so the
  recording spans it. Where there is none, a note says that the earlier segments are left out, and names the range that fetches them.
- **Cost:** None beyond that of the resumption.
- **Test:** `restart_signs_a_resumption_after_a_hole_in_its_spool`. Only the tester's script, which needs libfaketime, covers the two hours.
