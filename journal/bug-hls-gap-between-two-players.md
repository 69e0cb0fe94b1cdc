# Two HLS players on different variants caused false gaps

- **Found by:** a model tester (fixes to the viewer), by reading. Reproduced with the gateway and HTTP requests in one process.
- **Symptom:** while one player requested every segment and another lagged on a second variant, the gateway reported the distance
  between them as a gap, again at each request. It also counted the unrequested segments of whichever player had asked last.
- **Cause:** the cursor should follow the most advanced player, but any request on another variant moved it, as for a switch of quality.
- **Fix:** such a request moves it only to a later position, or to another channel, since positions can go back at a raid.
- **Limit:** requests do not identify players. While two are on different variants and on either side of a raid, the cursor still alternates.
- **Test:** `a_player_behind_on_another_variant_causes_no_gap`.
