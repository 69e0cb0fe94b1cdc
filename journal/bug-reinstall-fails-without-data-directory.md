# The package could not be installed after its data was deleted

- **Found by** a model tester (operator's tools).
- **Symptom.** `dpkg` failed with `File exists`.
- **Cause.** `[ -e ]` is false for a dangling link, and `adduser` does not recreate an existing user's home.
- **Fix.** `postinst` creates a missing directory and accepts an existing link.
- **Cost.** None.
- **Test.** `package_is_configured_again_after_its_data_directory_was_deleted` in
  `crates/gust-net/tests/net/operator.rs`.
