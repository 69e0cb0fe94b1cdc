# Data of the text service erased roll-up captions

- **Found by** a model tester, in the browser player.
- **Cause:** the text service replaced the caption style, so the next roll-up command counted as a change of style.
- **Fix:** the service is a flag of its own, and its codes do not move the captions' cursor. A first pop-on caption needs no command, and a control code counts
  as a repetition only within three empty pairs.
- **Test:** `captions_continue_after_data_of_the_text_service`.
