# Tracks and formats that change after the header

## Problem

ffmpeg and mpv read one `moov`. A pipe lost a track that started over a second late, and after a change of the AAC format a
file had ADTS headers in its samples, against ISO/IEC 14496-14.

## A changed AAC format

| Option | Finding |
|---|---|
| A second sample entry, selected in `tfhd` | Conforming, but ffmpeg ignores the index and [fails on the frames](bug-changed-aac-format-in-files.md) |
| Stop at the change | Conforming, but an unattended recording loses the rest of the show, and a pipe stops at most raids |
| Write ADTS, and turn the finished file into an unfragmented movie | Chosen for files. A new `moov` at the end has an entry for each format, and its samples exclude the ADTS headers. One 16-byte write then turns the old header and the fragments into `mdat`. No sample moves, and the file plays in ffmpeg at every moment |

The tables are built by reading the file again, and only after a change. Keeping them in memory would take 210 MB a day (calculated) for every recording.
A pipe cannot be rewritten, so it keeps ADTS, with a warning. So does the file of a killed process.

## A late track in a pipe

| Option | Finding |
|---|---|
| A second `moov` | ffmpeg [ignores it](bug-changed-aac-format-in-files.md) |
| MPEG-TS | Not tried: it would change the documented format |
| Declare both tracks, and leave one empty | ffmpeg cannot read a video track without a picture, and players wait for a declared track |
| Declare both, and fill the absent one | Chosen: silent AAC, or a black H.264 keyframe in each fragment. Keyframes carry their parameter sets, and AAC its ADTS headers, so the real track takes over in any format of those codecs |

The cost is a silent track in a pipe of video alone, and a black one in a pipe of audio alone. `--rendition audio` and files get neither.
