# Holders behind blocking relays were not found

- **Found by:** a model tester (record).
- **Symptom:** Five of 40 relays carried a channel, three of them beyond rank 20. After two crashes, a fetch said "not found".
- **Cause:** A relay that blocks a channel refused its offers before it kept them as pointers.
- **Fix:** It keeps the pointer first, if the network admits the channel.
- **Cost:** A blocking relay names the channel's holders. A pointer follows a channel's first save by up to 12 s.
- **Test:** `relays_that_block_a_channel_point_to_its_holders_beyond_the_searched_ranks`.
