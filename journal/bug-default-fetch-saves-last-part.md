# After a crash, the default fetch saved the last part without saying so

**Found by** a model that followed the tutorial: the player showed an event of 4:25, and `gust fetch` saved its last 21 s.

**Cause.** Each run of a publisher is a show. Only the player joined the runs around a crash or a takeover.

**Fix.** The fetch names the preceding shows that lack an end marker, and the `--from` and `--to` that save them all. It ignores titles, since
a needless note loses nothing. The result is still one show, because only that has a signed end which `gust verify --complete` can check.

**Test.** `interrupted_shows::default_fetch_after_a_crash_names_the_command_that_saves_every_part` in gust-testnet.
