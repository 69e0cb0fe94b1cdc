# A first run that knew only colluders deleted its video

- **Found by:** a model tester, on real processes. The first fix covered only a known roster or a long bootstrap list.
- **Symptom:** with a bootstrap list of four colluders among 20 relays, the publisher took four receipts for all that the network could give, and removed its files. None of the video could be fetched.
- **Cause:** the size of the network is the relays' word. Nothing that a client can see tells four colluders from a healthy network of four, which must give exit 0.
- **Fix:** being spread no longer deletes a file. It moves beside the spool until it is past retention or the spool needs the space. When a confirmed order shows that the previous one was partial,
  in this run or a later one, the files return to the spool one at a time, and their records are registered again.
- **Tests:** `video_that_only_colluders_have_acknowledged_is_uploaded_by_a_run_that_finds_the_network` and `a_run_that_learns_of_the_network_uploads_what_only_colluders_have_acknowledged`.
- **Cost:** a state directory takes up to `--spool-mib`, 1 GiB by default, also between runs. No traffic, unless the network more than doubles between two lookups.

| Option | Why not |
|---|---|
| Nothing is spread before a registration has had a quorum | Colluders that name only each other are a quorum of their own list. The test has them confirm |
| Keep files only in a first run, or only in a small network | A second run among colluders knows no more, and a fifth of 6,000 relays can fill every rank and shard |
| Keep them in the spool | A start verifies every file of the spool, and the next run uploads all of it |
| Upload again whenever the required count rises | Each publisher would upload two hours of video when the fifteenth or the 24th relay joins |
| Upload again if most of the first 30 ranks are new, or a fifth of the relays could hold every copy | Chosen. One relay more never causes it |

None of the others was built. **Limit:** the first run still exits 0, and the video returns only if a run reaches an honest relay within two hours. Twenty colluders that also list half of the true first ranks
escape the comparison.

The first version returned all files at once, which filled the spool and so paused the live input. A quarter of it now stays free, and limits the files that are being uploaded:
`uploading_a_full_directory_of_spread_files_again_neither_pauses_nor_drops_video`.

A model tester then showed that on a slow disk a removal that was still queued deleted the file that had just returned. Writing a segment now cancels its removal, and the spread file stays until
it is spread again: `a_queued_removal_spares_a_segment_that_has_returned_to_the_spool`.
Files that had been removed for lack of space now count as dropped once the order proves partial, so that run exits 4.
