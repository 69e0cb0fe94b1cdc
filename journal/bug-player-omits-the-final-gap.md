# The player reported no gap if no video followed it

- **Found by:** a model tester (clients), as a lead: a browser that was cut off across a show's end stopped 14 s early with no notice.
- **Reproduced:** on real processes, in every run that reconnected 5 or 12 s after the end. After 1 s, the viewer skips to the last
  keyframe, and the notices were right.
- **Cause:** a notice was attached to the fragment after its gap, and there was none. A live viewer also skips only to the keyframe of a
  fresh header, so it neither plays nor skips the rest: it is `stalled` with the reason `ended`, which the player shows as ended.
- **Fix:** when the player shows `ended`, it reports what is missing after its last fragment: a declared gap, pictures discarded for
  lack of a keyframe, or an end marker that it did not play. The gap before the next show then excludes that time.
- **Cost:** the length is measured to the end marker, so it includes any time without an encoder before that.
- **Not changed:** the lead also saw frames under the badge `ended`. They are the buffer's last 0.6 to 1.2 s (seven runs), and the
  streamer has ended the show by then. They are not proven live, and another badge would flash at the end of every show.
- **Test:** "reports the end of a show that it missed while cut off", in a browser. It covers the unplayed end marker only.
