# The player misdescribed files, and blocked the page on large ones

- **Found by:** a model tester (browser).
- **Symptom:** A file played across a 20 s outage with no notice. The statement on revocations was cut off on a phone,
  unchecked C2PA credentials were not mentioned, and an authentic `--synthetic` recording "could not be proven
  authentic". A 501 MB file blocked the page for 6 to 9 s.
- **Cause:** Only declared omissions counted as gaps. Signatures and the conversion to MP4 failed with one error, and
  ran on the thread of the page.
- **Fix:** A first pass checks signatures and trust, and collects gaps with the code that a replay uses. The
  conversion follows. Both run in a worker, which loads the same bundle so that embedding still takes two files. What
  is not checked has a line of its own. Cost: a file is verified twice. A page that forbids workers, or loads the
  script from another origin, still blocks. The player does not validate C2PA credentials, as `docs/export.md` says.
- **Test:** `web/test/files.test.ts`.
