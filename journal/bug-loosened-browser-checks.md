# Browser checks had been loosened after a failure in CI

- **Found by:** a model's review of the [test changes](test-changes.md).
- **Cause:** One test read a transient notice too late, and every check that depends on the machine's speed was loosened with it.

| Check | Now |
|---|---|
| A change of quality changes no state; audio alone is `live` after 6 s | Restored |
| Firefox may miss three last frames | Restored earlier: the picture must be the last frame |
| Dropped frames count as played | Replaced: both browsers must present 30 frames that each directly follow the one before |
| A pause may be followed by further gaps of under 4 s | Allowed only after a recorded stall. The gap count must again equal the notices |
| The encoder tests allow catch-up gaps of 3 s | Allowed only after a recorded stall. The buffer may now have no hole |
| `live` counts until the page's timers last ran | Not restored |

The player must skip once it is a second behind, so a stall of that length in the encoder, a relay or the decoder causes a
correct gap. A test that forbids every gap would fail on a correct player, so the page records freezes of its
timers and pauses of over 700 ms in the arriving media, and only those excuse one. In 22 runs with two browsers on four cores,
17 had no such stall, and four of the others were stills without audio. A page whose timers do not run can change no label, and each frame is judged when it is shown.

With five browsers on three cores, the restored and new checks passed, and 20 encoder runs and two pauses had no such gap.
[A review](test-changes.md#review-of-the-browsers-catch-up-gaps) then tied each gap to a stall just before it.
