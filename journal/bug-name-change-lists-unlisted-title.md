# A change of name gave a listed show the title of an earlier, unlisted one

- **Found by:** a model tester, on real processes.
- **Symptom:** after `gust profile --name`, `gust list` showed the title of a private rehearsal for a show with an older exported key.
- **Cause:** the omitted title came from the stored profile, which that key cannot replace. Signed again during the show, it outranked the show's own.
- **Fix:** the omitted title is the one that `gust status` shows.
- **Test:** `change_of_name_keeps_the_title_of_a_show_with_an_older_key` in `gust`.
- **Cost:** one read of the registrars without `--title`.
