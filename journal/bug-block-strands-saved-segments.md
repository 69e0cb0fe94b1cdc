# Relays that blocked a channel stranded what they had acknowledged

- **Found by:** a model tester, on real processes, from a limit in the documents.
- **Symptom:** five holders blocked a channel, or three did and two crashed. Six relays still carried it, and a fetch exited 1.
- **Cause:** a block also stopped the rounds of offers, and refused repair's reads.
- **Fix:** the rounds go on without counting the relay's own copy. It serves the channel only on the connections that it dialled for them. `channels.withhold_blocked` restores the old behaviour for an operator who may not send the video to anyone.
- **Test:** `holders_that_block_a_channel_hand_it_over_and_answer_no_reader`. The earlier test of unreachable segments now sets that option.
- **Cost:** if every relay blocks a channel, each holder offers it to up to 60 of them every 10 s until it expires.
