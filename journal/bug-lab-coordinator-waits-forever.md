# The lab's coordinator waited for ever, and mixed two runs' hosts

- **Found by** a model tester (known bugs, from the journal of the run on 500 machines).
- **Symptom.** One host never joined, so no load ran. Hosts of another run on the same port replaced this run's.
- **Cause.** `wait_for_hosts` had no deadline, and overwrote a connected host's entry.
- **Fix.** The run fails after 30 minutes, naming the missing hosts, and at once if a role joins twice before the start.
  After the start a second host was already reported as an unexpected restart.
- **Cost.** A host that loses power and rejoins before the start fails the run.
- **Test.** `missing_or_duplicate_host_fails_the_run` in `crates/gust-lab/src/process/coordinator.rs`.
