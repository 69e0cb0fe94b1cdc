// Sends a camera or screen to `gust publish` over WHIP (RFC 9725).

/** A browser's default of 2.5 Mbit/s blurs a screen's text. */
const MAX_BITRATE = 4_000_000;
const REQUEST_TIMEOUT_MS = 10_000;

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
    for (const track of stream.getTracks())
      peer.addTransceiver(track, {
        direction: "sendonly",
        streams: [stream],
        sendEncodings: track.kind === "video" ? [{ maxBitrate: MAX_BITRATE }] : undefined,
      });
    await peer.setLocalDescription();
    const ended = new Promise<void>((resolve, reject) => {
      signal.addEventListener("abort", () => resolve());
      stream.getVideoTracks()[0]?.addEventListener("ended", () => resolve());
      peer.addEventListener("connectionstatechange", () => {
        if (["failed", "closed"].includes(peer.connectionState))
          reject(new Error("the connection to gust publish was lost"));
      });
      // The peer's own state follows only once its consent checks time out.
      const transport = peer.getSenders()[0]!.transport!;
      transport.addEventListener("statechange", () => {
        if (transport.state === "closed")
          reject(new Error("gust publish has closed the connection, as for another encoder"));
      });
    });
    const response = await fetch(url, {
      method: "POST",
      headers: { ...authorization, "Content-Type": "application/sdp" },
      body: peer.localDescription!.sdp,
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
    });
    if (!response.ok) throw new Error(await response.text());
    location = response.headers.get("Location");
    signal.throwIfAborted();
    await peer.setRemoteDescription({ type: "answer", sdp: await response.text() });
    await ended;
  } finally {
    for (const track of stream.getTracks()) track.stop();
    if (location)
      await fetch(new URL(location, url), {
        method: "DELETE",
        headers: authorization,
        signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
      }).catch(() => undefined);
    peer.close();
  }
}
