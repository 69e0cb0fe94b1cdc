# A fetch through a proxy fails on a slow link

- **Found by:** a model tester (relay fixes), on real processes.
- **Symptom:** with `--only-relay`, a show of 6 Mbit/s and a link of 1 Mbit/s, the fetch exited 1 with "unreachable" while bytes kept arriving. Without the option it succeeds.
- **Cause, by reading:** the proxy sends the parts of all holders through one queue, and the client times out each holder separately.
- **Fix:** timeouts belong to the connection. A requested, verified part restarts those of every holder behind the same proxy connection.
  That excuses a withholding holder only until the others have delivered the window.
- **Test:** `fetch_through_a_proxy_completes_on_a_slow_link`.
