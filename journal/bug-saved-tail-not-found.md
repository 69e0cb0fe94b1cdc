# A saved tail was not found with two silent holders and an emptied third

- **Found by:** a model tester (known bugs), on real processes.
- **Symptom:** exit 0 with 4 of 12 saved segments.
- **Cause:** the two homes that answered had been down during the tail, so its absence rested on one relay.
- **Fix:** listings carry the relay's start time. Without an end marker, two silent homes and two restarted ones make the tail unreachable.
  Failing on any silent home was rejected: a killed publisher's show must be fetchable with two relays down. If the two others were only
  cut off and the third lies, the client sees exactly that case, so no rule can tell.
- **Cost:** after such a restart the range must end at the last stored segment, which the error names.
- **Test:** `unfinished_tail_is_unreachable_if_two_homes_are_silent_and_two_were_down`.
