# An empty ACME account key stopped every renewal

- **Found by** a model tester (operator's tools).
- **Symptom.** After one failed write of the account key, each renewal failed with `invalid key pair`, until the browser
  certificate expired.
- **Cause.** The library's cache writes in place, and accepts any content as a key.
- **Fix.** A key that does not parse counts as absent, so a new account is created. An atomic write alone would not have
  recovered an existing empty file.
- **Cost.** None.
- **Test.** `acme_certificate_is_obtained_and_survives_a_restart`, which now starts from an empty key, in
  `crates/gust-net/tests/net/operator.rs`.
