# MPEG-TS that was cut inside a frame, and followed by another stream, signed a damaged frame

**Found** by a model tester: 43 of 120 random cuts on real processes, some without a warning.

**Causes.** A packet that was cut took the first bytes of the next stream as its payload. A picture counted as whole if the next stream declared a discontinuity,
had other PIDs, or continued the counter by chance.

**Fix.** A packet is dropped if the sync bytes that follow it are missing, and a run of them starts inside it. Only bytes that have already arrived are read, so this adds
no delay. At every join, a picture whose end is not marked is dropped with a warning.

**Test.** `a_stream_that_is_cut_anywhere_and_followed_by_another_yields_only_whole_frames`. The tester's 120 cuts now give one damaged frame.

**Open.** In that one the cut is between packets, and the next stream's timestamp is by chance the next one. That is also how a whole picture looks that exactly fills
its packet at the end of a segment, and dropping it would lose a picture in one of 184 concatenated segments. Only decoding the slice could tell them apart. The same
ambiguity drops that picture before a stream with another clock (`known_issue_a_last_picture_that_fills_its_packet_is_dropped_at_a_join`), and delays the picture of a still
(`known_issue_the_picture_of_a_still_without_audio_waits_for_the_next`). A timeout would sign a partial picture after a stall.
