# A fetch of a closed show includes another encoder's video

A model tester killed an encoder, then a standby in its first second, and restarted the first. `gust fetch --show` added the standby's segments to the aborted show, and
`gust verify --complete` called the file that whole show.

A show without an end marker is searched up to the next recorded one, and a broadcast counted as another show's only if it had a record. One that begins after a closed show's
last broadcast now does too. A recording is no whole show if it holds any other broadcast, or a part after its signed end. Such a file of an earlier release still opens.
While the show is open, an unrecorded broadcast may be its own, so the fetch still includes that, and exits 4.

Tests: `aborted_show_excludes_a_later_broadcast_without_a_record`, `recording_with_a_broadcast_of_another_show_is_no_whole_show`.
