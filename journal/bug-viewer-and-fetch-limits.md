# Reports about viewers and fetches that have no fix, or did not reproduce

Models found them, by audits on real processes and by reading.

## No fix

| Report | Argument |
|---|---|
| A fetch is up to a second shorter than a rewind after a publisher lost its state | Reproduced as a note that the sequence is partial. Nobody can seal that fragment, and it looks like a liar's prefix of a saved segment, which a recording must never hold |
| Two silent holders and a liar hide a show's end | The client sees what it sees of a killed publisher with two relays down, which must succeed |
| A fetch returns a thief's unrevoked segment once the streamer's is lost | Both have the same valid key. A vouch or the next segment's link exposes it if one survives; otherwise nothing differs |
| A stolen key seals a prefix, or vouches for an older key's video | The streamer's restart and recovery sign the same statements. A vouch has no trustworthy time, so only a revocation can void it. A whole copy overrides the seal |
| A default fetch exits 1 at segments that a full spool dropped inside a broadcast | A recording that could omit them would let anyone cut a valid key's video. [A signed resumption](bug-fetch-spans-abandoned-segments.md) has since fixed it |
| An exported key's video cannot be fetched while every certificate has expired | Such relays take no revocations, so none can be ruled out. The error now names this cause |
| A viewer stays `live` on its last frame for 4.8 s after a revocation | That frame's age is still proven by an unrevoked key and bounded by its arrival, so the 5 s hold |
| A revocation freezes the picture and skips the parts in flight | Those parts are the revoked key's, and a decoder cannot continue without them before a keyframe |
| A process that gets no CPU reports the end of `live` late | It cannot report while it does not run. It updates its state before it releases another part |
| A pipe omits a track that starts late | Its header has left before the track's configuration exists, and players ignore a second one |
| A file viewer is live over 5 s after an outage | It writes the missed video first, which the publisher has yet to upload |

## Not reproduced

| Report | Attempt |
|---|---|
| A simulated rewind times out | `gust-lab explore --kind raid` with its seed, 900129, has no violation. The timing has changed since |
| A killed publisher's fragment delays the next broadcast by 5.5 s | In two restarts, with and without the state directory, a file viewer played the first new part within 2 ms. A fragment whose linked rest never arrives still costs 3.3 s |
| Recovery after combined faults takes 9 s | Two recorded runs of 100 s, with 11 partitions and with restarts of all relays and publishers, and a fork in each, broke no timing rule |
