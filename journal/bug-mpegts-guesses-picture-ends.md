# The MPEG-TS demultiplexer guessed where a picture ends

- **Found by** a model tester, with public sample files: three of 50 lost 52 to 100% of their pictures, with exit 0.
- **Triggers:** stuffing inside a picture; PES packets that start inside one or repeat its PTS; HEVC pictures without a PTS; segments whose
  continuity counters restart.
- **Cause:** a picture ended at stuffing, at a stated length or at a PES header with a PTS. Any unexpected counter was a loss.
- **Fix:** the byte stream is split by its NAL units, and a PTS goes to the first access unit that starts in its packet. Other pictures are timed
  by the frame rate and their picture order count. A break in the counter at a PES header is no loss if the timestamps continue, and either
  the table's counter has restarted too or the last picture's end is marked. Video without any PTS is refused.
- **A wrong first version** took any table with the counter 0 or 1 for a restart. A second model tester found a loss beside such a table, and 13 damaged pictures.
  The table's counter must now break too, or else the picture's end must be marked.
- **Tests:** `crates/gust-ingest/tests/ingest/mpegts.rs`, and the last three of `pipe.rs`.

| Option | Why not |
|---|---|
| A library | None was tried. The work is in access units and in judging a break, above the packet layer |
| Keep the guess for known multiplexers | A remultiplexer keeps their names |
| Emit the last picture after a silence | A stalled link is silent too, and a signature cannot be taken back |

## Cost

- A picture waits for the first packet of the next: one frame interval, [measured earlier](ingest-protocols.md#delay-and-cpu-real-processes) as 40.3 ms against 0.4 ms.
- The picture of a still waits until the audio is 1 s past it, when the standard's buffer model says that it has been sent. Without audio it waits for the next picture.
- Where no access unit can follow, the packaging still decides. At a loss, or at the start of a file with another clock, the last picture is kept if its
  end is marked and the stream has never marked anything else. One picture in 184 fills its last packet, and is then dropped with a warning.
