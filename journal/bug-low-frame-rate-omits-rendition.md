# A transcoded rendition of a source with one frame a second and B-frames has gaps

- **Found by:** A model tester (clients).
- **Symptom:** On real processes the 90p rendition kept 10 of 12 and 25 of 30 frames, and lost the sound of those seconds. The source's
  quality and the audio quality were complete. The publisher warned, and `gust verify` named the omitted segments. Without B-frames, or at
  two frames a second, nothing was lost.
- **Cause:** The decoder holds three or more reordered pictures, which are as many seconds. A rendition that is 3 s late is
  [left out](bug-late-rendition-is-omitted.md), as documented.
- **Failed attempt:** Waiting for the whole reordering delay, instead of at most 1.5 s, lost the same frames. One such source already reached
  the live bound of 5 s, so a longer wait would stall every quality.
- **Outcome:** docs/streamers.md names the case.
- **Related:** Open groups of pictures with 16 B-frames once lost 8 of 180 frames. Two such sources now keep all 180.
