# A rewound player merged two shows, and flipped between titles

- **Found by:** model testers, in Chromium.
- **Showed as:** a show that ended during a rewind grew into the next. A renamed show had its first title in a rewind, and a paused picture got a standby's title.
  The live show after a replay played in the video element, with its gap counted twice. A clip with changed C2PA credentials was a "Verified recording".
- **Cause:** the viewer asked for the record only of the broadcast that it played, so the list of shows aged. A record keeps the title with which its show began.
  The session of a replay went on into the next show.
- **Fix:** a browser's viewer also asks for the record of the newest header. The list remembers each title with the sequence at which it was signed, and forgets it when its key
  is revoked. A pause keeps the title. A show that begins after a replay has ended gets a live session. A clip's badge says "Verified video only".
- **Tests:** `page: keeps each show's title and length, and the controls, on a phone`, and the nginx test for the badge.
- **Cost:** a rewound browser asks one relay for records when a show starts or ends, as a live one does.
- **Left:** a page that opens after the next show has begun gets the first title of a renamed show, since relays keep only the newest profile.
