# Status from records

## The problem

`gust status` said `offline` after 2 s without a header, if a search of the first ranks found no recent segment and few silent domains. It repeated both up to
three times. In the model test with a fifth of the relays absent, 35% of the queries succeeded. One silent bootstrap relay cost 4 to 12 s, and after a partition it
reported an earlier show's end.

## The design

A viewer without media seeks a freshness proof while a read of the records runs on the same outbox. `live` needs the proof. `offline` needs a read quorum and a signed
end, a revocation, or no show at all. The search, the repetitions and the counting of domains are gone.

| Real processes, 60 relays on one machine, 30 ended shows, no peer cache | Right | Median | Slowest |
|---|---|---|---|
| All running | 30 | 0.12 s | 0.23 s |
| 12 paused, three draws | 90 of 90 | 0.22 s | 0.69 s |
| 12 killed | 30 | 0.16 s | 0.26 s |

In 300 seeds of the model, all 360 measured queries succeed.

## Decisions

- **Records alone are not enough.** A show's first record is signed a second after its first part, and a script that starts a publisher asks within that second. So a closed show also
  waits for one relay's head, for at most a second. A channel without any record waits the old 2 s, since an earlier release may have stored video for it.
- **An unconfirmed result keeps `state: offline`,** with `confirmed: false` and exit code 4. A fourth state would have broken every program that switches on the three. The library returns
  an error that holds the status, so that an existing caller cannot mistake it for a confirmed one.
- **Wrong guess: every open show without a proof is such a result.** With all relays full, a live channel then printed `offline`. Relays that refuse show nothing, and that is exit code 1 again.
- **A killed publisher costs 5 s,** the age at which a head stops being live. An earlier answer would turn each failover into an exit code 4.
- **`live` needs no quorum.** A stream that 3 of 30 relays carry is live, and a raid must work then. An exported key's revocation can therefore be missed in a partition, as by any viewer.
- **`gust key revoke` and `gust verify` still ask every source of relays** for the floor. They must work without a quorum, and one seed can supply most of a read's introducers.

## The player's shows

The player found a show's start by playing the ten seconds before each broadcast in search of an end marker, and crossed an outage by doubling its step. Both now come from the
records. A timeline for each run of the publisher would have ended a viewer's rewind at each crash, so a run continues an unended one of the same title within five minutes. That is presentation only: no
verdict depends on it.
