# A raid notice that every relay dropped counted as sent

- **Found by:** A model tester, part `record`, by reading.
- **Symptom:** `send_raid_notice` succeeded against real relays that had no head of the channel, and so dropped the notice. With the command, five paused homes
  or 21 blocking relays of 24 did not show it, since its check of the channel's status fails first in most such states.
- **Cause:** A `Pong` after the notice counted as delivery, whatever the relay had done with it.
- **Fix:** The sender first subscribes to the channel's control records, which no load refuses, and so receives the notice that a relay forwards. Without one
  it fails. A relay that blocks the channel says so, and no longer ends the walk of the order. Relays of 0.5.0 do both too.
- **Cost:** One message for each relay. Among 21 blocking relays, the command took 1.9 s instead of 0.5.
- **Tests:** `library::a_raid_notice_that_every_relay_drops_is_an_error` and `a_raid_notice_passes_the_relays_that_block_the_channel`.
