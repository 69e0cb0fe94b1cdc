# The browser tests did not see a stalled decoder

- **Found by:** a CI run at 10b12ea, in which two Firefox encoder tests failed with a skip of 1 s to live and no recorded stall before it.
  That check was new in 8c913a2, and had passed three full runs.
- **Cause:** the recorder saw only freezes of the page and pauses in the arriving media. With 28 Firefox tests at once, one skip followed neither, but
  the browser had lost 0.9 s of playback just before it, with media buffered. Skipping and reporting the gap is then correct.
  The two failures in CI had no such record, so their cause is inferred.
- **Rejected attempt:** 467b2e9 only printed such skips in Firefox. An independent model objected that it weakened a check without showing it wrong, and it was reverted.
- **Fix:** the recorder also notes when the browser loses 200 ms of playback within a second while it has media. Only such a stall before the skip counts,
  since the skip's own seek causes one. Every skip still needs a recorded stall in the 5 s before it, in both browsers.
- **Cost:** the check accepts more runs, since such stalls are common on a loaded machine. It cannot tell a decoder that the machine starves from one that the stream does.
- **Test:** in those 28 runs both skips had a recorded cause, and the earlier check would have failed one. One other run failed an unchanged check under that overload.
