# A relay on a new host stayed empty and reported no problem

- **Found by:** a model tester (operator tools).
- **Symptom:** Its old host hung. After 17 s the new one was `ready`, with 0 of 14 segments.
- **Cause:** Holders sent their offers into the old connection until it had been idle for 30 s.
- **Fix:** A holder dials again when the relay's advertisement is newer than the one that it dialled.
- **Cost:** One handshake for each holder after a new advertisement.
- **Not changed:** A host that returns at the same address within 30 s of a power loss resets the first offer, and gets the next one 10 s later.
- **Test:** `relay_on_a_new_host_is_refilled_although_its_old_connections_stay_open`.
