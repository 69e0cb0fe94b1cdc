# Video ingest

## Problem

Streamers use OBS, which sends RTMP. Browsers and pipes need fragmented MP4. Encoders reconnect,
change resolution and reset their clocks, and viewers join late and miss parts.

## RTMP server

| Option | Finding |
|---|---|
| The server of `rtmp-rs` 0.6 | Read, not run. It logs the stream key, refuses a second publisher while the first socket is half open, fails a connection on metadata that it cannot decode, and cannot send a refusal in mid-stream |
| Our own session on its handshake, chunk and AMF codecs | Chosen. About 300 lines without I/O, so it can be fuzzed |

The first version acknowledged every 2.5 MB, as is customary. ffmpeg sending faster than real time
then delivered only 54 of 80 fragments: exiting with an acknowledgement unread resets the connection.
The server now acknowledges only a client that announces a window, and every frame arrives.

## One timeline

Browsers stop at a hole in the timeline, and a restarted encoder begins again at zero. Seeding media
time from Unix time would keep it increasing, but leave holes and start recordings decades in; it was
not built. Instead the viewer rewrites each fragment's decode time after verification. One splicer
serves the pipe, HLS and the browser. A stream that starts at zero and has no gap stays byte-identical.

ffmpeg skips a second `moov`, while browsers need one on a resolution change. Keyframes therefore
carry their parameter sets in-band, and the codec init follows whichever form the encoder sent.

## HLS

A playlist's target duration may not change, and OBS's default keyframes are up to 8.3 s apart.
Cutting only at keyframes would put players about 25 s behind, so segments are also cut at 2.49 s.

## Checks (real processes)

- OBS 29 with default output settings at 720p streamed through five relays for 36 s. The recording
  (1,068 frames) decoded without a warning, and mpv and the browser player both joined late.
- An encoder that returned after 125 s at another resolution resumed in the browser, in HLS and in
  the same output file.
