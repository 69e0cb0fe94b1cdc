# Video that a viewer never saw

Figures are simulated, from the model test, unless they say otherwise.

## The problem

11 of 3,000 seeds had a wrong answer, and the black-box audit had three more. Nearly all shared a mechanism: a reader
passed some time on an inference, called it `restart`, `revoked` or `expired`, and exited 0.

| Inference | Why it was false | Now |
|---|---|---|
| The next broadcast links to my last part, so nothing lies between | A standby links to the last part that it saw | The first header marks a takeover, whose gap is `unknown` |
| My control relays know no show in the time for which I waited | They can all be on one side of a partition | A file reads a quorum before it exits or follows a raid |
| The identity key linked two broadcasts of a show, so the pause is empty | A standby's show can lie in it | The rule is gone. A pause needs a quorum, unless one show is fetched |
| I had a read quorum | It was older than the hole | A rewind reads again |
| No holder has more, so I can follow the raid | The notice itself shows that the show ran until then | The hole is waited for and named |
| It is over two hours old, so it has expired | Relays count running time | It needs a quorum or the holders' denial, and no earlier segment of the broadcast at hand |
| Two signed ends of a segment are a fork | A restored backup ends it too early. A fetch exited 3 | The longer wins if it contains the other |
| Half of the registrars are a read quorum | Then both halves have one, and neither registers | A strict majority. A fifth absent still gives 100% of 1,200 fetches |

## Telling a restart from a takeover

| Option | Result |
|---|---|
| Wait for the record that closes the broadcast | Delays every viewer at every restart. Not built |
| A standby omits the link | No format change, but viewers lose the only sign that they lack the primary's last parts. Not built |
| An empty added field in the first header | Chosen. Only the label changes. An earlier release's `gust verify` rejects such a recording |

Pipes check only with their control relays, since an audience of them would overload 20 registrars. A restart and a standby on
two sides of a partition that outlasts the show can therefore still give a pipe a false `restart`. No seed has shown that.

A file first checked any wait of 2 s. One that was started together with a slow publisher then exited 4 for a whole show if most relays
had died by its end. Waits under 10 s are no longer checked, which leaves a second encoder's show within those seconds unnoticed.

## How long a file waits for a backlog

| Rule once another show follows | Skips video that is saved later | Waits five minutes for video that never comes |
|---|---|---|
| At most 10 s | 5 of 3,000 seeds | 0 |
| `--gap-timeout`, if the broadcast is closed | 1 of 5,000, from an end marker without its record, since fixed | 19 of 1,500 seeds with faults |

The second costs time eight times as often as the first loses video, and was chosen because a file is meant to be whole. Players
and pipes keep the first. The model runs such a seed for five minutes longer, and then requires the exit.

## What remains

Seeds 600,000 to 604,999 ran once, on the code before the last fixes, and six had a violation.

| Seed | Cause | State |
|---|---|---|
| 600,716 | A proof that a partition had delayed dated the file's start 2 s late | Fixed |
| 601,295 | A revocation withdrew an end marker during the pipe's check | Fixed |
| 602,367 | The backlog above | Fixed |
| 603,725 | A raid notice arrived before any header of its broadcast, and a `revoked` gap ran up to it | Fixed |
| 603,496 | A restored backup abandoned a saved segment in a partition, with one holder in reach that had just restarted | Open |
| 604,232 | Two colluders and one honest relay, all with empty disks and alone, confirmed "not live yet" | Open |

A primary that returns within 1.5 s of a takeover, to relays that cannot reach the standby's, still forks. A longer wait only
moves that bound, and delays every failover from silent homes, so it was not changed. No seed has shown it.

## The audit's thieves

They waited for the streamer's connections, which a partition leaves open for 60 s. A first guess of 20 s, the wait for an
unobserved record, started none of four. The partition now begins 60 s earlier. On real processes (15 relays, debug build, a
loaded machine), `keys` passes. `mixed` is safe, and missed timeliness in one save (10.06 s) and for six viewers (up to 5.8 s).

## Earlier releases

`audit/check-stored-data` passes with the binaries of 0.4.0 and 0.5.0: five stores, a spool with unsaved segments and a recording.
