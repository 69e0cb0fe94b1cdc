import { computeCertificateHashes } from "./certificate-hashes";
import { type Dial, DialLimiter } from "./dial-limiter";
import { type Frame, MAX_FRAME_SIZE, type Socket, type SocketListener } from "./socket";
import { startStunProbe } from "./stun-probe";

/** WebKit's implementation stalls after 16 MiB. */
export const HAS_WEBTRANSPORT =
  "WebTransport" in globalThis && !/^(?!.*Chrome\/).*AppleWebKit/.test(navigator.userAgent);

const PREFIX_SIZE = 4;
/** Only Chromium penalizes a failed dial. Elsewhere the viewer's own budget of dials suffices. */
const dialLimiter =
  HAS_WEBTRANSPORT && navigator.userAgent.includes("Chrome/")
    ? new DialLimiter(startStunProbe)
    : undefined;
const ignoreError = () => undefined;

export interface SessionListener extends SocketListener {
  /** UDP has reached the relay and returned. It is also called after `close`. */
  handleHandshake(): void;
}

/**
 * One stream of a WebTransport session to `wt://HOST:PORT/KEY`. It is open from the relay's first bytes, since a
 * busy relay completes the handshake before it closes.
 */
export class WebTransportSocket implements Socket {
  readonly #listener: SessionListener;
  readonly #dial: Dial;
  /** The stream starts with a byte that tells the relay of it. */
  #pendingFrames: Frame[] = [Uint8Array.of(0)];
  #session: WebTransport | undefined;
  #writer: WritableStreamDefaultWriter<Frame> | undefined;
  #isClosed = false;

  constructor(address: string, protocol: string, listener: SessionListener) {
    this.#listener = listener;
    const start = () => this.#connect(address, protocol);
    this.#dial = { address, start, reject: () => this.#reportClose() };
    if (dialLimiter) dialLimiter.add(this.#dial);
    else queueMicrotask(() => void start());
  }

  send(frame: Frame): void {
    // The reader reports a failure of the session.
    if (this.#writer) this.#writer.write(frame).catch(ignoreError);
    else this.#pendingFrames.push(frame);
  }

  /** A handshake continues, because Chromium counts a cancelled one as failed. */
  close(): void {
    this.#isClosed = true;
    dialLimiter?.remove(this.#dial);
    this.#session?.close();
  }

  #reportClose(): void {
    if (this.#isClosed) return;
    this.close();
    this.#listener.handleClose();
  }

  async #connect(address: string, protocol: string): Promise<boolean> {
    try {
      const [, , host, key] = address.split("/");
      const hashes = await computeCertificateHashes(key!, Date.now());
      const session = new WebTransport(`https://${host}/${protocol}`, {
        serverCertificateHashes: hashes.map((value) => ({ algorithm: "sha-256", value })),
      });
      session.closed.catch(ignoreError).finally(() => this.#writer ?? this.#reportClose());
      await session.ready;
      this.#session = session;
    } catch {
      this.#reportClose();
      return false;
    }
    this.#listener.handleHandshake();
    if (this.#isClosed) this.#session.close();
    else void this.#exchangeFrames(this.#session).finally(() => this.#reportClose());
    return true;
  }

  async #exchangeFrames(session: WebTransport): Promise<void> {
    const stream = await session.createBidirectionalStream().catch(ignoreError);
    if (!stream) return;
    this.#writer = stream.writable.getWriter();
    this.#pendingFrames.splice(0).forEach((frame) => this.send(frame));
    const reader = (stream.readable as ReadableStream<Frame>).getReader();
    let assembler: FrameAssembler | undefined;
    for (let chunk; (chunk = (await reader.read().catch(ignoreError))?.value) && !this.#isClosed;) {
      dialLimiter?.recordInput();
      if (!assembler) this.#listener.handleOpen();
      assembler ??= new FrameAssembler();
      for (const frame of assembler.push(chunk))
        if (!this.#isClosed) this.#listener.handleFrame(frame);
    }
  }
}

/** Splits a byte stream into frames. One that is too long yields only its prefix, which the viewer rejects. */
export class FrameAssembler {
  /** The length prefix, or the whole frame once its size is known. */
  #buffer = new Uint8Array(PREFIX_SIZE);
  #size = 0;

  *push(chunk: Frame): Generator<Frame> {
    while (chunk.length > 0) {
      const part = chunk.subarray(0, this.#buffer.length - this.#size);
      this.#buffer.set(part, this.#size);
      this.#size += part.length;
      chunk = chunk.subarray(part.length);
      if (this.#size < this.#buffer.length) return;
      const complete = this.#buffer;
      const frameSize = PREFIX_SIZE + new DataView(complete.buffer).getUint32(0, true);
      if (this.#size < frameSize && frameSize <= MAX_FRAME_SIZE) {
        (this.#buffer = new Uint8Array(frameSize)).set(complete);
      } else {
        [this.#buffer, this.#size] = [new Uint8Array(PREFIX_SIZE), 0];
        yield complete;
      }
    }
  }
}
