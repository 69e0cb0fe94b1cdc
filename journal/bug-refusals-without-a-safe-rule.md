# Refusals that stay, because each remedy risks a wrong answer

A model developer examined these by reading. No code was written.

| Refusal | Remedy | Why not |
|---|---|---|
| A relay that restarts alone serves nobody | Serve what the identity key signed | It may have missed the key's retirement, and would serve a thief |
| `gust publish` exits 1 if the first 64 ranks block the channel | Page on through the storage order | Relays and viewers find a live stream within those ranks. The publisher would report a show that nobody can watch, unless every search went deeper |
| A fetch of a show whose state directory is lost exits 4 | Let the identity key close any broadcast | The directory may only be on another machine, with saved or spooled video beyond that end. A fetch would then exit 0 without it |
| Three colluding holders make the fetch of a gap exit 4 | Take their silence for a denial | They look like three honest holders beyond a partition |
| An exported key's video exits 4 while every certificate has expired | Trust expired relays | They get no revocations |
| A browser has no quorum if under half of the registrars serve browsers | Count only those that do | That quorum need not share a relay with the registration's |
