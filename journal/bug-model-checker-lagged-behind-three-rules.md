# The model's checker refused three documented results

Found by the model test. Each seed was traced, and is in `seeds_with_rare_ends_of_a_show_have_no_violation`.

| Seed | Report | Cause | Change |
|---|---|---|---|
| 9100384 | `LosingBranch`, `BrokenChain` | The identity key's broadcast [keeps its tail](bug-vouch-hides-primary-show.md) after a vouched rival. The checker predates that rule | It accepts exactly that tail and its first link. The trace also showed [a bug](bug-resumed-broadcast-joins-between-keyframes.md) |
| 9100476 | `ViewerFailsAfterRecovery` | A segment that "may not be saved" stays pending, and files wait five minutes for it. The checker took it for abandoned, and so ended the run after 90 s | Such a run gets the five minutes, after which the viewers must have exited |
| 47110153 | `ShowsOmitsRegisteredShow` | Two honest relays and a colluder that spanned a partition registered a show. Its publisher was killed, and both disks were wiped before the heal | It counts under `ColludersSpanPartition`, whose share is capped |

No change of the product can help in the last seed: only the colluder has the record, and every honest machine is in the same state as if the show had never been registered.
