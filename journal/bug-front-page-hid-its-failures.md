# The front page hid its failures

**Found by** model testers who used the page of 0.6.0.

**Symptoms.** With all relays stopped, cards said "Live" for 50 s. One failed poll removed every card, and polls of over 5 s left "Loading" for ever. Every refusal read "The directory cannot be reached". A channel page's link was refused by every command. Search missed the short ID and "Café". A replay showed the live audience, and the live card did not leave it.

**Cause.** Each poll discarded the answer of the one before, and none had a timeout. The API did not say that it had lost its sources. The link had no network in it.

**Fix.** A poll waits for its predecessor, for at most 15 s. After a failure, or with `is_connected` false, the cards stay without their claims, and the text names the cause. The copied link has the share link as its fragment, and commands take the bare address as an ID.

**Rejected.** Making a channel `unknown` after one unanswered survey would empty the directory whenever relays are busy.

**Cost.** The copied link is about 500 characters longer. A card can still say "Live" for up to 17 s after the relays have stopped.

**Tests.** `web/test/directory.test.ts`.
