# A network's only relay served nobody while its seed failed

- **Found by:** A model, in a review of [the fix for seed outages](bug-seed-outage-at-relay-start.md).
- **Symptom:** After a restart it reported `cut_off` until the seed returned.
- **Cause:** An unresolved seed might name other relays, and the relay forgot the seed's last answer.
- **Fix:** The answer is kept in `seeded-relays.txt`, and stands in at a start with the same seeds. A timeout was rejected:
  a new relay of a large network would then serve without its revocations.
- **Cost:** A relay that was alone when it stopped serves without the records of relays that started since, if none of them
  dials it, until the seed answers. A `bootstrap` list has the same limit. A first start still needs the seed.
- **Test:** `membership::the_only_relay_of_a_network_restarts_while_its_seed_fails`.
