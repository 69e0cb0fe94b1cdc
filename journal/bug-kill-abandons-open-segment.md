# A plain kill could cost the open segment

- **Found by:** A model that compared the specification with the code.
- **Symptom:** Rarely, the restart abandoned the last segment and exited 1.
- **Cause:** A part could be sent before it was written, and a kill after a file's creation left it empty. Sealing what relays hold instead
  would vouch for parts that a stolen key may have signed.
- **Fix:** A part is sent after its write, or after 5 ms. A disk that is behind is waited for once, so the old window remains on one. A file
  is renamed into the spool with its first part.
- **Tests:** `a_part_holds_back_the_network_until_it_is_written`, which covers the wait but not a kill.

## On a disk that is behind

| Option | Why not |
|---|---|
| Always wait for the write | The disk's delay becomes every viewer's, and a hung disk stops the show |
| Seal the prefix that the disk has | Live viewers have played later parts, and a fetch would call the shorter segment whole |
| Download and seal the homes' longest chain, if its key was never exported | The homes store a fragment only after 3 s, so a quick restart must wait. Above all, such a key can leak too, and the identity key's index would then spare a thief's parts from every revocation |

So the segment is abandoned by name, with exit code 1. It was never reported as saved. `known_issue_kill_on_a_slow_disk_costs_the_open_segment` shows it.
