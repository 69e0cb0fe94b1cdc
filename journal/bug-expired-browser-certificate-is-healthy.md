# A relay that could admit nobody reported no problem

- **Found by** a model tester (operator's tools).
- **Symptom.** Every browser refused the relay's expired certificate, while `/readyz` and `gust_problem` showed nothing.
- **Cause.** Only `doctor` read the browser certificate. The connection limit was missing from the health facts too.
- **Fix.** The expiry of the certificate in use, from files or ACME, gives `browser_certificate_expiring` from seven
  days before. A relay at its connection limit is `at_capacity`.
- **Cost.** A certificate that lasts under seven days is always reported.
- **Test.** `expired_browser_certificate_is_a_problem_until_it_is_replaced` and
  `relay_at_its_connection_limit_is_at_capacity` in `crates/gust-net/tests/net/operator.rs`.
