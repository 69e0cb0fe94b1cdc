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

Release builds, real:

| | Recording | Export | `gust verify` of the clip |
|---|---|---|---|
| Before, on a busy machine, one run | 515 MB, 200 ms parts | 6.8 s, 1,029 MB | 6.4 s, 521 MB |
| After, on a quieter one, two or three runs | 518 MB, one picture a part | 2.1-2.2 s, 48 MB | 2.7-2.8 s, 33 MB |

The runs were not alternated, so the times compare only roughly. The export misses its 2 s narrowly. Verifying the recording alone takes 0.9 s, and the SHA-256 pass follows it on the same thread.
Hashing the blocks on a second thread while they are written is untried. `gust verify` of a clip is now the slowest command, and checks the embedded recording twice.
