# Lists and `status` had a wrong title, or omitted live channels

- **Found by:** model testers, on real processes.
- **Showed as:** a cleared title came back, and a show under an older key had the previous show's title. `gust list` exited 0 without a channel whose homes it could not reach. After a step of its clock, a directory omitted live shows for up to 10 minutes.
- **Cause:** the profile's title won unless it was empty. No answer about a head counted as no video. The directory added a stored offset to the wall clock.
- **Fix:** one function chooses the title: the show's own, unless one was set since. A list is unconfirmed if no home or holder of an open show answers. The directory keeps the relays' time on the monotonic clock, and measures it again after a jump of the wall clock, which may be a suspend.
- **Tests:** `a_show_has_its_own_title_under_an_older_key_and_none_once_that_is_cleared`, `a_list_that_reaches_no_home_of_a_live_channel_is_unconfirmed`, `a_directory_keeps_its_channels_across_a_step_of_its_clock`.
- **Left:** under an older key the name, and the title that viewers get, are still the earlier show's; the publisher warns. A running directory does not say that it cannot reach a channel's homes.
- **Cost:** none in traffic.
