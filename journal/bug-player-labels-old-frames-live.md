# The player labelled the last frames of an absent encoder live

- **Found by:** a model tester (clients), as a lead: one sample showed `live` on a frame that was 7 s old.
- **Reproduced:** on real processes, in 3 of 12 reconnections after 7 s, for up to 0.2 s. Each had B-frames.
- **Cause:** the player dated a frame by the fragment whose decode times contain its presentation time. With B-frames, the last
  pictures of a fragment are presented within the decode times of the next, and so got the new encoder's capture time.
- **Fix:** after a splice, or a step of over 1 s between capture times, a fragment counts from the presentation of its own first picture.
- **Why not for every fragment:** elsewhere the error is at most that step. And an encoder that reads a file sends the pictures from
  the end of a still before it, so the player would report a stall throughout the still.
- **Test:** "never labels the last frames of an absent encoder live", at 5 frames a second. It failed in Chromium without the fix.
