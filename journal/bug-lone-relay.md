# A relay that restarts alone serves nobody

- **Found by:** A model tester, part `history`.
- **Symptom:** After all six relays were killed and one returned, its viewers stayed `stalled`.
- **Cause:** A relay serves no live part until another has sent it the current records.
- **Why it stays:** Take two histories: all relays stop together, or this one stops first, a revocation is confirmed by
  the others, and then they stop. Its disk and its inputs are the same in both, so any timeout after which it serves in
  the first plays the revoked key in the second.
- **Not built:** Serving only streams whose freshness the identity key proves would be safe for live play, but needs
  relays to deliver while unsynchronized, and viewers of 0.5.0 would not make that distinction.
- **Cost:** None. Two running relays are enough.
