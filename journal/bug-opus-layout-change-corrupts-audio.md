# A change to surround Opus became noise in files

- **Found by** a model tester of clients and connectors.
- **Symptom.** After an encoder reconnected with 5.1 instead of stereo, `watch` and `verify --output` wrote noise at -30 dB and exited 0.
- **Cause.** Only the kind of codec was compared. Opus packets, unlike those of the other codecs, cannot carry their configuration.
- **Fix.** `Codec::can_decode` also compares the channel mapping, and a change is the existing error for a changed codec. `export` had the
  same comparison and now refuses too. A clip that 0.5.0 exported still verifies, and the player plays it by sections.
- **Cost.** Such a range needs two files. Converting it would take an audio codec, and would no longer be the signed media.
- **Test.** `file_refuses_opus_packets_of_another_channel_mapping`, `clip_with_another_opus_mapping_verifies_but_is_not_decodable_as_a_whole`.
