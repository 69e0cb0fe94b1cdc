# Leads on storage and fetching that needed no further change

Model testers of 0.5.0 left these leads. A model checked each against the later code.

| Lead | Result |
|---|---|
| ffmpeg as an HLS client gets no more media after a change of tracks | Reproduced on real processes, only if a track is added that the first init lacks: 283 of 566 audio packets. The gateway serves every frame, with a discontinuity and a new init, and each period reads in full by itself. ffmpeg also stops on a static copy of the playlist. The first init cannot describe a track that does not exist yet. Dropping and restoring either track lost nothing |
| Repair scatters the stripes of a segment | Read: the recipients now depend on the first sequence, which the stripes share, and the plain copies stay. Two real runs on 0.5.0 had lost nothing |
| Recovered statements are not synced | Read: recovery syncs the statements of each file that has no index |
| A live channel that fits on no relay takes about nine copies | [Measured](bug-full-homes-fill-every-relay.md) on a virtual network, and stated as a limit. It costs space and loses nothing. Not changed |
