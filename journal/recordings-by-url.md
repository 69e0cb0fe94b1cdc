# Recordings by URL

## Problem

The player opened only a local file, and verified and converted all of it first: at most 512 MiB, or 12 minutes at 6 Mbit/s. A streamer could not keep shows on a web server.

## Options

| Option | Result |
|---|---|
| An index at the end of the file | A new version of the format, and none for earlier files or for that of a killed publisher |
| Ranges of an exported MP4 file | Its `moov` is checked against the whole recording, so nothing plays before all is read |
| Search the recording itself | Chosen. Every part starts with its channel's key at a fixed offset and is signed, so any 192 KiB give an authentic sequence |

The search interpolates, and bisects at every third step. In a recording of 102 MB and 100 s, a seek took three probes, and 263 ms to its first frame (real, loopback, one run).

## What a range cannot show

A stream is read as an unfinished recording that starts at a segment, by the same reader. The digest, the signed end and the grounds of an omission concern the whole file, so the
player claims none of them, and reports every skipped position as a gap. Revocations and later vouches follow the last part, so the end of the file is read first.
A revoked key's segment is held until its vouch arrives. That may precede it by up to 63 segments, so a seek that fails for lack of one starts again that much earlier.
