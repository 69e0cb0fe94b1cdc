# The dashboard guessed its state

**Found by** model testers who used the page of 0.6.0.

**Symptoms.** After End, any failed poll read "Ended", also for a publisher that was interrupted with unsaved video, and for a standby. A killed or suspended publisher kept "Live" and "Up to date". Saving the name restored an old title, and three quick saves could keep the first. The copied SRT address had the word `PASSPHRASE`. A refused raid advised `--force`, which the page lacked. "Sending from this browser" stayed for 15 s after a takeover.

**Cause.** The process never told the page its result, so the page inferred one from silence. Polls had no timeout. The form sent both fields, and their commands ran at once. The page ignored the DTLS close.

**Fix.** The state has an `outcome`, and the exit waits until the page acknowledges it. Silence makes every figure "Unknown". Only edited fields are sent, one command at a time. The page gets the passphrase, and the terminal still does not. At first it was percent-encoded, which a tester found that ffmpeg 5.1 does not undo, so one with `&#%+` or a space now has its own field.

**Options for the outcome.** A fixed sleep before the exit loses it on a busy machine. A long poll needs to know when the response has left the process. An acknowledgement needs neither.

**Cost.** An exit waits up to 5 s after the last poll of a client that does not acknowledge.

**Tests.** `web/test/dashboard.test.ts`.
