# Any web page could read an HLS gateway on a fixed port

- **Found by:** a model tester, on real processes. It was a documented limit.
- **Showed as:** `/stream.m3u8` answered any origin. The gateway and a relay's admin page also answered under a foreign `Host`, which DNS rebinding uses.
- **Cause:** only a port that the system chose got a random path, and each server decided by itself whether to check `Host`.
- **Fix:** the path is random unless `--hls-fixed-path` is given. `serve_http` checks `Host` on every loopback listener. The directory is a public site behind a proxy, and does not.
- **Test:** `hls_on_a_fixed_port_has_a_predictable_path_only_on_request_and_no_local_server_accepts_a_foreign_host`.
- **Cost:** a fixed URL needs the option, and a proxy in front of the admin server must send a local `Host`.
