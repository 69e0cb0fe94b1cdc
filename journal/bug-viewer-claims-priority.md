# Any viewer could have its requests served before established delivery

- **Found by:** reading.
- **Symptom:** A refused viewer that claimed priority in its `ClientHello` had its retries run in the live CPU class for good.
- **Cause:** The claim is meant for publishers and commands, but nothing checked what the connection then did.
- **Fix:** The claim ends with the first request for live media. Ending it without a key proof was rejected, since 0.5.0 publishers
  and submitters of revocations prove none.
- **Cost:** None for honest clients.
- **Test:** `claim_to_priority_ends_with_a_request_for_live_media`. It was not measured under overload.
- **No fix for the handshake:** Authenticating the claim takes the signature check whose cost it schedules. Claims get at most every
  second handshake. Their other requests stay in the live class, as those of any idle or admitted client do, at a client's rate.
