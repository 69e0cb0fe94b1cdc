# A show was not found if its holders were unreachable and the earlier ranks no longer blocked it

- **Found by:** the model that fixed [the case with reachable holders](bug-not-found-after-allow-list-removal.md), by reading.
- **Symptom:** a default fetch returned the previous show with exit 0.
- **Cause:** a search passes over the relays that block the channel now, but the save passed over those that blocked it then.
- **Rejected:** a fix in the client alone. It gets the same answers as when three of ranks 21 to 64 are down and no such show exists.
  Delegations would show that a show began, but they do not spread.
- **Fix:** a relay keeps its former lists in `channel-history.toml`. For three hours after a change, its listings say whether they blocked the channel, and a
  client then asks a further rank and counts its silence. Publishers ignore the field.
- **Cost:** an appended field of `Listing`. For those hours a search of such a channel is as deep as during the block. Each further change of the lists prolongs them.
- **Limit:** a relay that ran 0.5.0 during the block, or has lost its data directory, does not know of it.
- **Test:** `holders_behind_formerly_blocking_relays_are_searched_and_their_silence_counts`, `listing_names_a_former_block_for_longer_than_the_retention`
  and `blocks_are_remembered_across_later_changes_until_they_are_old`.
