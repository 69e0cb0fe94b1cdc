# The publisher's estimate of its queue blocked backup copies

- **Found** in a simulated trace of a failover, in which a withholding home kept the push for a second and no other home got a copy.
- **Cause:** the publisher added each upload's estimated duration to the time until which its uplink was busy, and nothing corrected that sum. An idle start left a low estimate of the rate. Seven seconds later
  the queue still seemed 1.2 s long on an empty uplink, and every copy but a failover's waited for it.
- **Fix:** a prompt acknowledgement of a live part shows that the parts before it have left. Uploads from the spool are not corrected, since they use other connections.
- **Test:** `prompt_acknowledgement_clears_the_estimated_queue_of_live_parts_only`. [silent-sources.md](silent-sources.md) has the gain.
