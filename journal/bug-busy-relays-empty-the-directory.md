# A directory lists nothing when relays are busy

- **Found by:** a model tester, on real processes at the connection limit.
- **Symptom:** after 49 s `/api/channels` answered 200 with no channel, while all were live. `gust list` blamed unsynchronized relays. `player export` and `doctor` failed too.
- **Cause:** these commands dialled without the priority of the others. A refused survey then counted like a home without new media.
- **Fix:** they dial with priority, and report a refusal as busy. A show ends only on answers of most of its homes or a record, and is `unknown` otherwise. The API has `is_confirmed`, and an unconfirmed empty list is status 503.
  At first one home sufficed, and a model tester ended a live show with one that was cut off.
  Keeping an unknown show in the list was rejected, since that would call it live without a recent header.
- **Tests:** `a_directory_ends_a_show_only_on_an_answer_of_its_homes`, `an_empty_list_is_an_error_while_a_channel_may_be_live`.
- **Cost:** `ChannelChange` has two more variants. A directory may hold one of the 32 connections that each of five full relays keeps for commands.
