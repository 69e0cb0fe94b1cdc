# Whose answers close a killed show

A restart cannot tell a kill from a restored snapshot, so relays may hold saved video that its disk lacks. That video has three holders
at least, and the record names them.

| Option | Result |
|---|---|
| Any three homes, or a timeout, as before | Sealed a prefix with three holders out of reach, and abandoned a saved segment with two silent and one lying |
| Every named holder | Both pass. A kill with one of five relays down then exits 4, and `dead_publishers_show_is_fetched_recorded_and_survives_a_revocation` failed |
| Every holder, unless the silent ones and a fifth of the roster are together under three | Chosen. Any three holders then include an honest answer. It spares one silent holder among under ten relays |

A lost file always needs every holder. One that has left the roster is not awaited unless three of the last holders are silent, and none is after four hours, when copies and
records have expired: a holder that never answers would otherwise fail every later run.

**Cost:** from ten relays on, a restart whose holder is down leaves the earlier show open and exits 4, until that relay returns or its lease lapses.

Leaving a segment pending whenever an index names it failed too: a file viewer then waited for ever for a backlog whose indexes had
arrived without its parts. If every holder answers and none lists the segment, it is abandoned.
