# A relay that restarts alone serves nobody

- **Found by:** A model tester, part `history`.
- **Symptom:** After all six relays were killed and one returned, its viewers stayed `stalled`.
- **Cause:** A relay serves no live part until another has sent it the current records.
- **No fix exists:** Take two histories: all relays stop together, or this one stops first, a revocation is confirmed by
  the others, and then they stop. Its disk and its inputs are the same in both, so any timeout after which it serves in
  the first plays the revoked key in the second.
- **No exception is safe:** Serving only streams whose freshness the identity key proves fails in the same way, if the missed record
  retires the channel and the thief holds that key. Nor can a client vouch for the records, since it may be new or the thief.
- **Cost:** None. Two running relays are enough.
