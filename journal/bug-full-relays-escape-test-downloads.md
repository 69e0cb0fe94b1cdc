# A relay that claimed to be full was never asked for a test download

- **Found by:** a model, by reading. Another showed it with the relay code on a virtual network, but not on real processes.
- **Symptom:** three full homes that served nothing all counted as copies after a loss, which left two copies that could be read.
- **Cause:** only the answer `Complete` started a test download.
- **Fix:** a refusal that claims the audited segment starts one too.
- **Cost:** one segment every two minutes from each full relay, for channels that have lost a copy.
- **Test:** `after_a_loss_full_relays_that_serve_nothing_are_replaced`.
