# The dashboard failed after an upgrade, and `--rtmps` on a full disk

- **Found by:** a model tester, on real processes.
- **Showed as:** the revoke button answered 422 once the `gust` file had been replaced. A restart with `--rtmps` exited 1 with "No space left on device".
- **Cause:** the dashboard started the path of the deleted file. Every start rewrote `certificate.pem`, which only encoders read.
- **Fix:** the dashboard starts `/proc/self/exe`. The certificate is written only if it differs, and a failure is a warning.
- **Tests:** `a_certificate_that_cannot_be_written_does_not_stop_the_listener`, `the_dashboard_revokes_after_its_program_file_was_deleted`.
