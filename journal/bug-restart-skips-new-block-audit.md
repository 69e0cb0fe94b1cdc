# A restart kept a block with too few shards from its further copies

- **Found by:** a model tester of bug-partial-spread-suppresses-further-copies.md.
- **Symptom:** The same loss, if ranks 5 to 8 restarted before their first audit of the block.
- **Cause:** That audit omitted the blocks of an earlier run, so that the restart of a whole network would not copy every channel.
- **Fix:** They are audited too, 45 s after the start, and judged only if twelve relays answer.
- **Cost:** Four to seven relays list all blocks of each channel once after a restart.
- **Test:** `block_with_too_few_shards_gets_supplementary_copies_although_its_holders_restarted`.
