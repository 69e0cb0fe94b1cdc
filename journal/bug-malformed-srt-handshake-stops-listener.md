# One SRT handshake without the stream key ended the listener

- **Found by:** a model tester, on real processes.
- **Showed as:** a conclusion whose key material names no key caused "attempt to divide by zero". The encoder was cut off, none could connect again, and the process ran on.
- **Cause:** the library's rejection repeats the caller's extensions, and cannot encode all that it parses. Nothing watched the listener's task.
- **Fix:** a rejection has no extensions. For the kind, see [panics](panics.md).
- **Tests:** `key_material_that_names_no_key_is_rejected`. The `srt_datagram` fuzzer now has a seed with valid key material, encrypted data and a key refresh.
- **Cost:** none.
