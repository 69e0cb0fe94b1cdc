# A new key at an old address blocked submissions

- **Found by:** A model tester, part `operator`.
- **Symptom:** After the only relay of a domain got a new key, half of all revocations and grants failed with two of
  three domains.
- **Cause:** `ContactQueue` took one address for one contact, so it kept dialling the old roster entry, whose key TLS
  rejects.
- **Fix:** Contacts with different keys are different contacts.
- **Cost:** None.
- **Test:** `contact_queue::tests::a_new_key_at_a_known_address_is_another_contact`.
