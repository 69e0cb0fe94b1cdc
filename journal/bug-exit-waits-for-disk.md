# An exit could wait for a disk for ever

- **Found by:** A model that reviewed the code, and a model tester on real processes.
- **Symptom:** A second signal was ignored while the recording's disk was slow, and a blocked state directory held a normal exit.
- **Cause:** Neither wait had a timeout, and one watched no signal.
- **Fix:** The recording is awaited until a signal, and the state directory for 30 s.
- **Tests:** None in the repository. A script that delays each fsync by 10 s now sees exit code 1 after 0.1 s.
