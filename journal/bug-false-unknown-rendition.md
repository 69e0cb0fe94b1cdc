# A false warning about `--rendition`

- **Found by:** a model tester (clients), as a lead.
- **Symptom:** A viewer that waited for a show was told that its rendition does not exist, and then played it.
- **Cause:** The empty parts before the encoder connects have no manifest.
- **Fix:** Only a part with media causes the warning.
- **Test:** `stream_that_awaits_its_encoder_causes_no_warning_about_the_choice`.
