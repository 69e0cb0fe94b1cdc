# The checker rejected a thief's broadcast after an end marker

- **Found by:** A model's sweep: `gust-lab explore --all-properties`, seed 510582.
- **Symptom:** The streamer ended its show. A thief with the unrevoked key started a broadcast without a backlink at the next
  sequence, and viewers played it. The checker reported P2 for each of them.
- **Decision:** The checker was wrong. P2 requires a link "unless a broadcast starts", but the checker allowed that only for the
  same author. A streamer that has lost its state can sign the same headers, so no viewer can tell the two apart.
- **Change:** Another author's start is allowed directly after an end marker, if it has no backlink. Anywhere else it still needs a gap.
  The first version also allowed a backlink to another hash, which a reviewing model rejected.
- **Test:** `unlinked_start_by_another_author_violates_p2_unless_it_follows_an_end_marker`.
