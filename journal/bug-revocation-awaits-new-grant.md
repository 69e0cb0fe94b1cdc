# A revocation did not spread during a change of authority

- **Found by:** A model, by reading the documented limits.
- **Symptom:** Between the relays' restart and the new grant, a relay with an empty disk did not get a channel's floor, so
  the loss of its holders' disks lost it. `gust key revoke` was refused, although relays still served the thief's video.
- **Cause:** Floors of ungranted channels are refused, since anyone can invent channels.
- **Fix:** A stored grant of an unlisted authority marks a channel that may still revoke. Neighbours send each other such
  floors in acknowledged pages, and a relay accepts those of unknown channels up to 65,536.
- **Rejected:** Putting them in the digest, as an open network does. At the limit the sets differ, so one malicious relay
  could make all others reconcile every second. Taking the old grant as evidence needs the old keys in `network.toml`,
  which 0.5.0 would refuse, and their thief can sign any number.
- **Cost:** Two `gust.3` messages, which are sent only while such floors exist. A malicious relay can make every other store
  65,536 useless floors, at about 512 a second. That restores the old behaviour for relays with an empty disk only.
- **Test:** `revocations_reach_empty_relays_while_their_channels_await_a_new_grant` and the two tests that follow it.
