# A relay that moved to another network served its old store

- **Found by:** a model tester of the operator's tools, on real processes.
- **Symptom:** relays got another network's files and kept their data directories. They reported no problem, peers took them for forgers, and the earlier streamer could not publish for two hours.
- **Cause:** nothing compared the stored video's network with the configured one.
- **Fix:** the start fails if a stored broadcast record names another network. Records outlive their video, so that needs no new file and covers existing directories. Setting the video aside was rejected,
  since it would take disk space for good and hide a wrong `network.toml`.
- **Test:** `data_directory_with_shows_of_another_network_is_refused`.

**Follow-up.** A model tester upgraded relays that had already saved shows in their second network, and they could start under neither file. Only a store without any record of its own network is refused now. A mixed one still offers the foreign shows until they expire.
