# A second encoder that reaches few relays forks a live primary (open)

- **Found by:** a model tester of the last fixes, on 32 real relays that were all connected to one another.
- **Symptom:** a second encoder that reached three relays signed within 22 s, and forked 5 of 8 channels. 0.5.0 forked 4 of 8, and the control none.
- **Likely cause, not traced:** relays that do not carry the channel accept the publisher without a head, which it takes for an offline channel.
  [Asking for further ranks](bug-start-misses-ranks-beyond-30.md) probably lets a few more such starts proceed.
- **Not tried:** it was found after the last merge. Waiting for the homes would keep a streamer in a partition off the air.
- **Test:** the expected failure `tests/known_issues/standby-on-late-ranks-forks-live-primary.py`, in which about 10 of 16 standbys sign.
