// A page of another origin that publishes a canvas and a tone over WHIP.

import type { Browser } from "playwright-core";
import { BARCODE, FRAME_RATE } from "./cluster";
import { serveDirectory } from "./site";

export interface WhipResult {
  status: number;
  frameCount: number;
  keyframeCount: number;
  audioPacketCount: number;
}

/** Sends at least `frameCount` frames of clip `clipId`, and deletes the session. */
export async function publishFromBrowser(
  browser: Browser,
  request: { url: string; token: string; frameCount: number; clipId: number },
): Promise<WhipResult> {
  const page = await browser.newPage();
  await page.goto(await serveDirectory("/nonexistent"));
  // Audio needs a gesture, and tsx wraps each named function in a call of `__name`.
  await page.click("html");
  await page.evaluate("globalThis.__name = (value) => value");
  const result = await page.evaluate(publishCanvas, { ...request, ...BARCODE, rate: FRAME_RATE });
  await page.close();
  return result;
}

/** Runs in the page. */
async function publishCanvas({
  url,
  token,
  frameCount,
  clipId,
  bitCount,
  indexBitCount,
  rate,
}: Parameters<typeof publishFromBrowser>[1] & typeof BARCODE & { rate: number }) {
  const canvas = Object.assign(document.createElement("canvas"), { width: 320, height: 180 });
  const context = canvas.getContext("2d")!;
  const video = canvas.captureStream(0).getVideoTracks()[0] as CanvasCaptureMediaStreamTrack;
  // This keeps the resolution, and so the barcode, on a busy machine.
  video.contentHint = "detail";
  const audioContext = new AudioContext();
  const [tone, sink] = [
    audioContext.createOscillator(),
    audioContext.createMediaStreamDestination(),
  ];
  tone.connect(sink);
  tone.start();
  const peer = new RTCPeerConnection({ bundlePolicy: "max-bundle" });
  const stream = new MediaStream([video, ...sink.stream.getTracks()]);
  for (const track of stream.getTracks())
    peer.addTransceiver(track, { direction: "sendonly", streams: [stream] });
  await peer.setLocalDescription();
  const headers = { Authorization: `Bearer ${token}`, "Content-Type": "application/sdp" };
  const response = await fetch(url, { method: "POST", headers, body: peer.localDescription!.sdp });
  const result = { status: response.status, frameCount: 0, keyframeCount: 0, audioPacketCount: 0 };
  if (!response.ok) return result;
  await peer.setRemoteDescription({ type: "answer", sdp: await response.text() });
  const sleep = (delayMs: number) => new Promise((resolve) => setTimeout(resolve, delayMs));
  const updateResult = async () => {
    for (const report of (await peer.getStats()).values() as Iterable<RTCOutboundRtpStreamStats>) {
      if (report.type !== "outbound-rtp") continue;
      if (report.kind === "audio") result.audioPacketCount = report.packetsSent!;
      else
        [result.frameCount, result.keyframeCount] = [report.framesSent!, report.keyFramesEncoded!];
    }
  };
  while (peer.connectionState !== "connected") await sleep(10);
  const startMs = performance.now();
  // The encoder may skip frames.
  for (let index = 0; index < frameCount || result.frameCount < frameCount; index++) {
    context.fillStyle = `hsl(${index} 80% 50%)`;
    context.fillRect(0, 0, canvas.width, canvas.height);
    for (let bit = 0; bit < bitCount; bit++) {
      context.fillStyle = (((clipId << indexBitCount) + index) >> bit) & 1 ? "white" : "black";
      context.fillRect((bit * canvas.width) / bitCount, 0, canvas.width / bitCount, 16);
    }
    video.requestFrame();
    await sleep(startMs + ((index + 1) * 1000) / rate - performance.now());
    if (index < frameCount - 1) continue;
    await sleep(200);
    await updateResult();
  }
  for (const sender of peer.getSenders()) await sender.replaceTrack(null);
  await sleep(500);
  await updateResult();
  const location = new URL(response.headers.get("Location")!, url);
  result.status = (await fetch(location, { method: "DELETE", headers })).status;
  return result;
}
