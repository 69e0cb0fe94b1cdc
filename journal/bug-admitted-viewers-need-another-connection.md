# An admitted viewer stops at the connection limit

- **Found by:** a model tester, on real processes.
- **Symptom:** after a revocation every file viewer stayed `revoked` for over 400 s. Rewinds waited 40 s on idle relays, and exited 4.
- **Cause:** archive reads and quorum reads dial their own connections, which a full relay refuses as newcomers.
- **Fix:** `SharedConnections` repeats a refused dial's requests on the client's other connection to that relay, and routes the answers back. The fetcher and the quorum read are unchanged.
- **Options:** always sharing would queue segments before live parts in one TCP stream. Dialling with priority would let an audience take the 32 connections on which a revocation depends.
- **Tests:** `recording_gets_a_backlog_from_relays_that_refuse_further_connections`, `rewind_gets_its_quorum_from_relays_that_refuse_further_connections`.
- **What remains:** a viewer still needs a new connection to a holder or registrar to which it has none, as in any large network.
