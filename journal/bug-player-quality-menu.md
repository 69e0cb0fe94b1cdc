# The quality menu did not name what played

- **Found by:** a model tester (browser).
- **Symptom:** In a replay it named a new quality up to 18 s early. After a raid to a channel without the selected
  quality it was blank.
- **Cause:** It showed the quality that was delivered last, and kept a selection that had no option.
- **Fix:** Each fragment carries its quality, and the menu names the one at the playhead, with an arrow while a switch
  waits for a keyframe. A replay switches at once. A selection that the stream lacks acts as "Auto".
- **Test:** "changes the quality of a replay at its position" and "chooses the quality after a raid to a channel
  without the selected one".
