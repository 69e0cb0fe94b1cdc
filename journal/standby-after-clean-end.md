# A standby publishes its input after the primary's end marker: unchanged

- **Found by:** A model tester (clients).
- **Reproduced** on real processes, with input that ended before the primary's and with input that went on. The standby warned that its
  input was 18 s old, signed all of it as a new show and exited 0. The default fetch returned that show, and `--from` both, with exact bytes.
  The primary's viewer ended at its end marker. A new viewer played only the last second of the backlog.
- **Decision:** The publisher has no standby mode, and cannot tell a copy of the primary's input from the next show, or from a handover to
  another machine. Dropping the input would lose the only copy in those cases. docs/publishing.md now says to stop a standby first.
