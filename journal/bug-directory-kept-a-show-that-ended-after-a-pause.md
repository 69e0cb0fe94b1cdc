# A directory kept a show that ended just after a pause

**Found by** the [audit of 0.6.0](audit-0.6.0.md): the show stayed for up to 50 s.

**Cause.** After a pause the show continues in a new broadcast. The directory's head still belonged to the earlier one, whose record says "interrupted", and it looked only at that record.

**Fix.** An unrevoked record that ends a later broadcast of the same show closes the earlier ones too.

**Test.** `a_show_that_ends_just_after_a_pause_leaves_at_its_closing_record`.
