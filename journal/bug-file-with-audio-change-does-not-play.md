# The player stopped in a file whose AAC layout changes

- **Found by** a model tester of clients and connectors.
- **Symptom.** Chromium and Firefox reported `unsupported_codec` at a change from stereo to 5.1, in a recording and in its clip.
- **Cause.** The movie has a second sample entry, as the specification asks, and both browsers ignore it for audio.
- **Fix.** The verifier returns one `moov` for each consecutive audio format. Each follows the same `mdat` in a `Blob`, and the player changes
  its source at the boundary and on a seek. The clip format is unchanged.
- **Alternative.** Media Source Extensions would need a second buffering and seeking path, for files of up to 512 MiB. Not built.
- **Cost.** A source is loaded at each change. A file with over 255 changes is reported as unplayable.
- **Test.** "plays and seeks across changes of the audio format", in both browsers.
