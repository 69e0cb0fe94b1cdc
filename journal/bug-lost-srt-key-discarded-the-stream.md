# A lost SRT key discarded the rest of a connection

**Found by** a model tester, whose proxy dropped all eleven announcements of a new key. 607 of 900 pictures were missing, without a warning.

**Cause.** Packets that could not be decrypted were given up and acknowledged, so the encoder saw no error.

**Fix.** The connection ends with the cause once no new packet could be decrypted for the recovery timeout. The encoder then reconnects, and those 3 s are lost.

**Test.** `a_key_whose_announcements_are_all_lost_ends_the_connection_with_the_cause`.
