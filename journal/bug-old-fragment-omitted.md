# A fetch omitted a fragment that 0.4.0 had saved

- **Found by:** a model tester (known bugs), on real processes.
- **Symptom:** after the upgrade it was called partial, and 40,000 saved bytes were missing.
- **Cause:** 0.4.0 gave receipts for fragments without a seal.
- **Fix:** if neither key has added fields, the next broadcast's link counts as the seal. A link alone can name the prefix of a saved segment,
  so every home must also have answered, and no relay may list more.
- **Cost:** while a home is silent the fragment is still named as partial.
- **Test:** `unsealed_fragment_of_an_old_key_ends_at_the_next_link_if_every_home_answers`.
