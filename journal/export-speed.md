# The time and memory of an export

**Problem.** `gust export` of 500 MB took 5 s and 1 GB, twelve times as long as verifying the same bytes.

- A third of the time was a backward search for each payload in the bytes just read. The payload ends its entry, so its offset is a subtraction.
- The C2PA library copied the clip to add its manifest, and hashed it with two buffers of 256 MiB, a constant.

| Option | Outcome |
|---|---|
| Compute the single hash of the file here | Small for an export, but `gust verify` would still need 500 MB in the library's reader |
| The library's setting for Merkle trees | It still copies the clip |
| Store only the root of a tree | The manifest has a fixed size, but a validator must rebuild the tree without proof boxes |
| **Reserve the manifest's box, write the clip once, and store a hash for each 4 MiB** | Chosen. c2pa-python validates it |

The reserved size depends on that of the recording, so a piped recording is first copied to a file. The sync of the media runs while it is hashed.

For 518 MB in parts of one picture, an unoptimized build on a busy machine needs 53 MB and 4.5 to 4.8 s, of which verifying the recording alone takes 2.6 s. The old release build needed
1,029 MB and 6.8 s there for 515 MB in 200 ms parts. `gust verify` of the clip needs 44 MB, and needed 521.
