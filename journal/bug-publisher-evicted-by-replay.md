# A viewer took a channel off the air by replaying its newest header

- **Found by** a model tester (robustness).
- **Symptom.** With 16 links on each relay that repeated `Publish` and the newest header, 1 of 150 parts played and no
  segment was saved.
- **Cause.** A relay keeps eight publisher links, and evicted the oldest of those with the lowest head. Headers are
  public, so anyone had the same head.
- **Fix.** The publisher sends `Authenticate`, which its key signs for one relay ID, before `Publish`. Links rank by the
  serial of the proved key and then by head, and a newcomer never displaces a newer key. The link with the newest key is
  also the one that is asked for parts. A nonce was rejected: it costs a round trip, and TLS already keeps the proof
  between the publisher and the one relay at which it is valid.
- **Cost.** One signature and two checks for each publisher connection. A 0.5.0 publisher sends no proof and stays
  exposed, and a 0.5.0 relay ignores it.
- **Test.** `only_a_key_of_the_channel_displaces_an_authenticated_publisher` in
  `crates/gust-swarm/tests/swarm/live/hostile_clients.rs`, and `every_link_to_a_home_or_substitute_is_authenticated`.
