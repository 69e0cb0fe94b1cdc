# Relays reported too late an oldest segment

- **Found by:** a model tester of storage.
- **Symptom:** `first_sequence` of `gust status` was 10 to 38 s late in a network of 30 relays, with no fault.
- **Cause:** A home reports its oldest plain copy, and had deleted four fifths of them.
- **Fix:** Homes no longer release plain copies; see bug-shrinking-roster-loses-spread-segments.md.
- **Cost:** Storage takes 8 times the stream instead of 4.2.
- **Test:** `spread_segments_keep_exactly_five_plain_copies_through_restarts_and_losses`, which found one copy before the fix.
