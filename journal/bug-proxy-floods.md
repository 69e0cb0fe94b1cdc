# Floods blocked or disconnected a fetch through one relay

- **Found by:** a lead of a model tester of robustness, reproduced in the virtual network.
- **Symptom:** After 20 clients had asked for 30 holders each, a new client got `ProxyFailed`. A holder that sent 128 MiB unasked got
  its client disconnected.
- **Cause:** The budget for dials was first come, first served, and a refused dial had already evicted a tunnel. A tunnel had no
  limit of its own, so the shared one blamed the client.
- **Fix:** A second budget serves each client's first eight dials, and the more a client has dialled, the more it must leave. A tunnel
  closes beyond the 28 MiB that an honest holder can leave unacknowledged.
- **Cost:** A flood can cause 512 dials a second in place of 256. Clients with one busy tunnel each can still use all 256.
- **Test:** `flood_of_dials_by_other_clients_leaves_a_tunnel_to_a_new_one`,
  `holder_that_floods_a_tunnel_does_not_get_its_client_disconnected`.
