# A replaced transcoder lost pictures

**Found by** a model tester: with intra refresh and a change from 60 to 30 pictures a second, a rendition lacked 114 of 960 pictures, without a warning. With open groups of pictures it lacked 4. The replacement for a new frame rate had introduced it; the one after 2.4 hours had the same fault.

**Cause.** The new ffmpeg started at any sync picture. At a recovery point it discards pictures until it has recovered.

**Fix.** Unless that picture is an IDR, the new process first decodes the previous group, and encodes only what its predecessor was not given. Waiting for an IDR would never replace the process of such a source.

**Cost.** One group of pictures in memory, up to 64 MiB, and its decoding at each replacement.

**Test.** `a_process_that_has_read_many_pictures_is_replaced_without_a_loss`.
