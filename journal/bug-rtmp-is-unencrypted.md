# RTMP ingest trusts whoever has the stream key (not changed)

- **Found by:** A model that read the documented limits.
- **The stream key:** It is the only credential that encoders send, so whoever has it is the encoder. A second connection
  must replace the first, since an encoder that reconnects after a lost link leaves the old one open.
- **Encryption:** RTMP has none. The default address is loopback, and the guide says to tunnel it between machines. RTMPS
  would be a new feature, with a certificate that each encoder trusts.
