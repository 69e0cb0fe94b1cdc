# An empty ACME account key stopped every renewal

- **Found by** a model tester (operator's tools).
- **Symptom.** After one failed write of the account key, each renewal failed with `invalid key pair`, until the browser
  certificate expired.
- **Cause.** The library's cache writes in place, and accepts any content as a key.
- **Fix.** A key that does not parse counts as absent, so a new account is created. An atomic write alone would not have
  recovered an existing empty file.
- **Cost.** None.
- **Test.** `empty_acme_account_key_is_replaced` in
  `crates/gust-net/tests/net/operator.rs`.
