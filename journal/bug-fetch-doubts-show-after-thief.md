# A default fetch doubts a complete show after a thief's fork

A model tester revoked a thief's key during the streamer's show. The default fetch saved the whole show, said that it lacked its end, and exited 4.

The fetch first tries the thief's show, which began later. It called the rest of that open broadcast unclosed, although a revoked key cannot close it, and kept that doubt.
That rest is now `revoked`, and a recording drops from its omissions what it then fetches. Test: `open_broadcast_of_a_revoked_thief_leaves_no_doubt_about_the_streamers_show`.
