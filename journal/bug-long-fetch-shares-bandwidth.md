# A long fetch beside rewinds is slow: no fix

- **Found by:** a model tester of recorded histories; the rest of bug-slow-fetch-beside-rewinds.md.
- **Why there is no fix:** The rewinds saturate the holders' uplinks, so no schedule bounds the time of every reader. A fetch and a
  rewind send the same requests without a key. An unlimited preference for fetches would starve rewinds, and any client could claim it.
- **What holds:** The first 1.5 MB from each holder go first, and the rest gets an equal share.
