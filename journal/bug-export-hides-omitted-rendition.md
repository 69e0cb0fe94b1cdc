# A clip lacked seconds of its rendition without a note

- **Found by:** a model tester (viewer fixes), on real processes.
- **Symptom:** after the largest track had once been late, a clip had 432 of 720 pictures. `gust export` and `gust verify` named no gap.
- **Cause:** only the extraction of a payload checked whether the publisher had left a rendition out.
- **Fix:** the recording's reader collects those sequences, and both commands name them.
- **Not changed:** the clip does not fall back to a lower rendition, which needs a new format version.
- **Browser:** its file player also ignored the mark. It now counts the gap, and shows its length when playback reaches it.
- **Test:** the tester's script, and "reports a gap in the highest rendition, and plays on" in both browsers.
