# A fetch through a proxy fails on a slow link

- **Found by:** a model tester (relay fixes), on real processes.
- **Symptom:** with `--only-relay`, a show of 6 Mbit/s and a link of 1 Mbit/s, the fetch exited 1 with "unreachable" while bytes kept arriving. Without the option it succeeds.
- **Cause, by reading:** the proxy sends the parts of all holders through one queue, and the client times out each holder separately.
- **Open:** no fix was tried. Any needed part from the proxy could count as progress of every holder behind it, but that must not let one holder excuse a withholding one.
- **Test:** `known_issue_fetch_through_a_proxy_fails_on_a_slow_link`.
