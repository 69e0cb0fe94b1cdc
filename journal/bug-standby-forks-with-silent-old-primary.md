# A standby takes over from a 0.5.0 primary whose uplink is silent (open)

- **Found by:** The model that fixed [a standby's start after a revocation](bug-revocation-starts-standby-in-outage.md).
- **Symptom:** The standby starts after 5 s of silence, and the channel forks if the primary returns.
- **Cause:** A standby [waits for the primary's open links](bug-silent-uplink-forks-with-standby.md), but a home counts only those that
  have proved a key. A 0.5.0 publisher proves none.
- **Failed attempt:** A home also counted the keyless link that had most recently been first to deliver a header. That passed the
  expected-failure test. In a second state-machine test a keyless client forwarded the primary's last parts, and the home counted
  it after the primary had closed. At two homes, such a client would keep the channel off the air for 60 s after a crash. It was reverted.
- **Why no rule at a home works:** What a 0.5.0 publisher signs names neither the relay nor the connection, so a viewer can forward it.
  The publisher pushes each part to one home, and order of arrival is a race that a forwarder can win. Any such rule trades the fork
  for an outage that needs no key. Upgrading the primary avoids both.
- **Test:** `known_issue_link_of_a_publisher_that_proves_no_key_does_not_delay_a_standby`.
