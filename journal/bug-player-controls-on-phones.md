# Controls that did nothing, or too much

- **Found by:** model testers, in Chromium.

| Showed as | Cause | Fix |
|---|---|---|
| A timeline of 0 px at 844x390 | The row wrapped by its width alone | It also wraps when it has menus |
| A tap fired a hidden control | Only the opacity hid it | Hidden controls take no touch, and appear with the tap's click |
| Controls covered captions and the raid prompt | Fixed offsets | The measured height |
| The badge faded on an iPhone | It shared the rule of full screen | Only the controls fade |
| A pasted moment played live | `t` was read only after `gust:` | It is read from any form, and removed on the return to live |
| An expired moment played live for 8 s, without a message | The page could not tell whether it had the records | The status says so |
| A first double click paused | The first click unmuted, and the second paused | The second click undoes only what the first did |
| Keys did nothing after a click beside the player | It had lost the focus | The page passes them on |
| End left an earlier show | It meant live | It pauses at that show's end |
| Picture-in-picture was black during a pause | The player joined live again, paused | It replays from the paused picture |
| A caption stayed at the quality "audio" | Only a picture could erase it | A stream without video erases it |
| "Replay" stayed after "Nothing to replay" | | It hides until the shows change. Only an attempt can tell, since a revoked show may be vouched for |

- **Tests:** the two in `web/test/page.test.ts`, `phones: unmutes at the first tap`, `shows: replays the last show that has video`, and `a_switch_to_audio_erases_the_caption`.
- **Cost:** with a menu, a player under 1,100 px wide has a second row of controls.
