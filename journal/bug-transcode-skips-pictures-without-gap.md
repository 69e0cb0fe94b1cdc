# A transcode of a file with a high frame rate lost 40% of its pictures

- **Found by:** a model tester, on real processes.
- **Showed as:** 4,315 of 7,200 pictures at 240 a second, with exit 0 and no gap.
- **Cause:** input paused at 6.4 s of waiting media, but the transcoder's queue holds 1,024 pictures, which is less above 160 a second. It skipped, and seemed to be on time.
- **Fix:** input also pauses at half of that queue.
- **Test:** `a_transcode_of_a_file_with_240_pictures_a_second_has_all_of_them`.
