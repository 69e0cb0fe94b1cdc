# A file viewer that started in the publisher's outage omitted that video

- **Found by:** a model tester (record), on real processes.
- **Symptom:** the file began 30 s after the viewer, without a gap.
- **Cause:** a stream that resumed was entered at its newest keyframe.
- **Fix:** a recording that has waited over 6 s through an outage or its own pause starts at the time of its start.
- **Cost:** it is live only after that backlog.
- **Test:** `recording_that_starts_in_an_outage_of_the_publisher_gets_the_video_since`.
- **Still open:** a model tester (final record) showed files that start 5 to 7 s late, if the viewer waited under 7 s or
  behind a partition. No fix was tried. Test: `known_issue_recording_that_starts_late_in_an_outage_omits_video`.
