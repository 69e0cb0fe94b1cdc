# The player's controls lost focus, space and intent

- **Found by:** a model tester (browser).
- **Symptom:** No shortcut worked after a click on Replay or "Back to live". The timeline was 0 to 47 px wide on a
  phone on its side. A slow drag to the end stayed 5 s behind, a seek ended a pause, and link errors gave no hint or
  one for the shell.
- **Cause:** Focus fell to the page when its button was hidden. The controls wrapped only below 520 px. A drag kept
  the end that the timeline had at its start.
- **Fix:** Focus returns to the frame after a click or when its control is hidden. The timeline has its own row below
  800 px, which costs 24 px of height. The end of the slider means live, and only Replay and going live end a pause.
- **Attempts:** Looking for hidden focus after rendering failed in Chromium, which blurs an element as soon as it is
  hidden.
- **Regression:** A paused seek to the start then showed no picture, because only playback skipped the 46 ms hole
  before the first audio. A paused seek now skips it too.
- **Test:** `web/test/controls.test.ts` and "has usable controls in a rewind on a small screen".
