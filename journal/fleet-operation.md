# Operating a fleet

## Problem

A denied, expired or cut-off relay looked healthy. A renewed certificate needed a restart. Each grant took one command, and nothing recorded what an authority had issued.

## Decisions

- **One list of problems** feeds `/readyz`, the log, the metrics, the status page and `doctor`, so they cannot disagree. A full disk leaves `/readyz` at 200 and names itself in the body: a 503 would make an orchestrator stop live delivery too.
- **`doctor` asks the network about a denial**, and a neighbour sends it before closing the link. A relay that was away at the time cannot know otherwise.
- **The certificate file is polled, and the configuration waits for SIGHUP**, since it may be half edited. Removing an authority needs a restart, at which its records are dropped.
- **A batch of grants needs no new message.** A relay writes records in order, so the acknowledgement of the last covers a batch of 1,024. Grants are exempt from a client's verification rate, since only an authority can make them and one invalid record mutes the connection. Flooding each would queue 12 MB on every overlay link (calculated), above the limit of 8 MiB, so neighbours pull all but the first few. One Merkle-signed grant for the whole batch would be cheaper, but is a new record kind that every relay must understand.
- **The ledger is append-only JSON Lines beside the key**, written after the network has acknowledged. A failure to write it is a warning, so a key on read-only media still works. A network from 0.4.0 starts with an empty ledger.

## Results

Real processes: ten relays, one of them a paused bootstrap relay. `gust network grant --file` with 30,000 channels took 15.0 s, and 2 s later all nine running relays held every grant. `gust network list` took 0.4 s. Signing them offline took 5.8 s and submitting that file 14.6 s. One run each.

A later run with five relays, one of them paused, took 18.7 s.
