# Raiders who seemed to report `starting` for seconds

**Problem.** A simulated event channel announced a raid and ended 2 s later, as some relays began to withhold. 52 viewers
broke P5a ("reported `starting` for 6.9 s") and P8. The scenario was not available, so `scenarios/raid-ending.toml` was written.

**Wrong guesses** (simulated, 60 relays, 3,500 of 5,000 viewers follow).

| Guess | Result |
|---|---|
| The withholding relays starve the target's new swarm | No: with 11 of the busiest relays withholding, join p99 was 610 to 762 ms |
| The viewer's own 5 s limit on `starting` fails | No: no traced viewer stayed in that state for a second |
| Overload (8,500 viewers) | Stalls (P5b), but no P5a |

The figure gave it away: the wait was always the event's `over_s` plus one join. These viewers never reported the raid. The lab
moved them at the end of `over_s`, and counted from the notice. With `over_s = 8` and sessions of a minute, 2 of 3 seeds failed,
by one to three viewers each. Traces showed two kinds.

1. **Joiners.** A viewer that started 0.1 s before the notice subscribed 0.2 s after it. It got the notice as a past raid, which a
   joiner ignores, played the last 2 s, and was left on "Ended". That is a fault of the product.
2. **Rewinders.** A viewer 12 s behind gets the notice, and by design is told when its playback reaches it. It was in `rewind` on the
   raiding channel all the time, so "reported `starting`" was an error of the lab.

**Options for joiners.**

| Option | Verdict |
|---|---|
| Follow any notice of the last 5 s, and delete the distinction | Fewer rules, but whoever returns to a channel just after its raid is sent away again, and two quick raids bounce a viewer |
| Follow it only if the show ends within 10 s of it | Chosen. It changes only the case in which the viewer would have nothing to watch |

**Rewinders** now move by hand at a time within `over_s`, and are judged from then, like the raiders of an unannounced raid.
Following at once would drop the video that they asked for (`bug-raid-drops-backlog.md`).

**Result** (simulated). Twelve runs pass, with 60 and 200 relays, and withholding from 0.5 s before the notice to 2 s after it.
Join p99 is 659 to 1,130 ms.
