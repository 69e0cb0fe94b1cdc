# A recording by URL lost its end, and its revoked video played as verified

- **Found by:** model testers, in Chromium.
- **Showed as:** over 260 revoked pictures played from a server that compresses whole responses. A finished recording that was cut played like the good one. An omitted rendition had no notice.
- **Cause:** the size came from a HEAD response, whose length is the compressed one. The tail reader took any cut entry for a killed publisher's end. Only the reader of whole files looked for omissions.
- **Fix:** the size comes from open ranges alone. A finished recording must end with its end entry, when it is opened and when it has been read through. An omitted rendition is a gap.
- **Options:** a suffix range needs a CORS preflight, and a read past the end gets a 416, to which nginx adds no CORS header. An open range needs neither.
- **Tests:** `web/test/remote-recording.test.ts`, and `a_finished_recording_that_is_cut_or_has_a_damaged_length_is_refused_by_ranges`.
- **Left:** the end entry's digest covers the whole file, so ranges cannot check it. A change to it alone alters no video.
- **Cost:** one more request, if the server does not expose `Content-Range`.
