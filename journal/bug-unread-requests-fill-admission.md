# Unread requests made an idle relay refuse viewers

- **Found by** a model tester (robustness).
- **Symptom.** 60 connections that requested the last 9 s of a stream 38 times a second, and never read, kept new
  viewers at `relays_busy`.
- **Cause.** Requested parts count as egress when they are queued, and only the number of requests was limited.
  Requiring a subscription would not help, since anyone can subscribe.
- **Fix.** Each connection may request 30 s of a channel at once, and 1.5 times its rate thereafter, whether by
  `GetParts` or by subscribing again. Further requests are dropped and counted. Measuring written bytes instead was
  rejected: admission must see a surge before it is sent.
- **Cost.** A connection can still take as much as 2.5 viewers, so enough connections fill a relay, as real viewers
  would.
- **Test.** `repeated_requests_for_parts_do_not_exclude_new_viewers` in
  `crates/gust-swarm/tests/swarm/live/hostile_clients.rs`.
