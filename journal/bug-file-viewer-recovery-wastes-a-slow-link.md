# A file viewer's recovery wastes most of a slow link (open)

- **Found by:** a model tester, with `tests/known_issues/file-viewer-recovers-slowly.py`: 2 of 4 viewers not live after 60 s.
- **Measured,** in the first attempt: a viewer that played 3.0 MB received 3.8 MB from the archive, 3.6 MB of live parts,
  0.7 MB of headers and 0.5 MB of listings. With audio alone, headers were a quarter of the link.
- **Tried,** one run each on a loaded machine, and reverted: no search for further relays while the archive supplies a
  backlog (4 of 4 not live); that, and stopping the push at once (3 of 4).
