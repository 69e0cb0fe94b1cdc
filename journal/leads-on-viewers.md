# Leads on viewers that remain

A model tester of the last fixes saw each once, or read it. No fix was tried.

| Lead | State |
|---|---|
| A pipe that has played nothing stays `revoked` if its outage covers a whole show and a revocation | Reproduced with scripted relays: `known_issue_waiting_pipe_misses_a_show_whose_key_is_revoked_within_its_outage` |
| The gap after a return raid has the reason `restart` or `late` if the publisher restarts within it | Not tried. The gap has the right range |
| A return raid to a stopped encoder, or a late one to an offline channel, declares a gap although no video is missing | Not tried |
| An HLS rewind that replays after a revocation ignores a raid from its first 2 s | Read, not tried |
