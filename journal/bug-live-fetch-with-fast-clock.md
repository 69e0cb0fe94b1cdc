# A fast clock makes a fetch of a live show exit 4

A model tester set the client's clock 20 s ahead. The fetch reported future sequences as missing, since it ended an open show at the later of the local and the relays' time.
With a read quorum, the local clock now adds at most a second. Test: `fast_local_clock_adds_no_future_sequences_to_a_live_show`.
