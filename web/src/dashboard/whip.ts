// Sends a camera or screen to `gust publish` over WHIP (RFC 9725).

/** A browser's default of 2.5 Mbit/s blurs a screen's text. */
const MAX_BITRATE = 4_000_000;

export interface WhipEndpoint {
  url: string;
  token: string;
}

/** Sends `stream` until `signal` aborts, its video ends or the connection fails. Then it stops the tracks. */
export async function sendStream(
  stream: MediaStream,
  { url, token }: WhipEndpoint,
  signal: AbortSignal,
): Promise<void> {
  const peer = new RTCPeerConnection({ bundlePolicy: "max-bundle" });
  const authorization = { Authorization: `Bearer ${token}` };
  let location: string | null = null;
  try {
    signal.throwIfAborted();
    const ended = new Promise<void>((resolve, reject) => {
      signal.addEventListener("abort", () => resolve());
      stream.getVideoTracks()[0]?.addEventListener("ended", () => resolve());
      peer.addEventListener("connectionstatechange", () => {
        if (["failed", "closed"].includes(peer.connectionState))
          reject(new Error("the connection to gust publish was lost"));
      });
    });
    for (const track of stream.getTracks())
      peer.addTransceiver(track, {
        direction: "sendonly",
        streams: [stream],
        sendEncodings: track.kind === "video" ? [{ maxBitrate: MAX_BITRATE }] : undefined,
      });
    await peer.setLocalDescription();
    const response = await fetch(url, {
      method: "POST",
      headers: { ...authorization, "Content-Type": "application/sdp" },
      body: peer.localDescription!.sdp,
    });
    if (!response.ok) throw new Error(await response.text());
    location = response.headers.get("Location");
    await peer.setRemoteDescription({ type: "answer", sdp: await response.text() });
    await ended;
  } finally {
    for (const track of stream.getTracks()) track.stop();
    if (location)
      await fetch(new URL(location, url), { method: "DELETE", headers: authorization }).catch(
        () => undefined,
      );
    peer.close();
  }
}
