# Testing the tutorial

**Problem.** No page led from nothing to a browser viewer, and commands in a page break unnoticed. The tutorial needs three servers, a domain and a browser.

| Option | Outcome |
|---|---|
| Run the page verbatim, with a network namespace for each server, Caddy with a private authority, and Chromium | Done once, outside the suite: the link and the front page both became live over WebTransport. It adds a package, and a browser's timing, to every run of CI |
| Copy the commands into a test | The page could then differ from the test |
| Extract the `sh` blocks, and replace hosts and ports | Chosen: `tests/regressions/tutorial-commands.py`, about 10 s. It checks the seed list's browser addresses and the page, and leaves playback to `web/test` |

**Under load.** The first version passed 66 runs beside two busy loops on one core. That proved little: each command has its own session, which the kernel schedules as one group,
and the loops shared one. Beside twelve loops in separate sessions, four of five runs failed. ffmpeg was slower than real time, so the channel was rightly never `live`.
The test now encodes 32x18 pictures and 8 kHz sound, and passed 32 runs, four at a time, beside those loops.

**Can it fail?** It does with one failure domain for all relays. Without `--repackage` it first passed, because ffprobe also reads FLV, so it now requires MP4.
