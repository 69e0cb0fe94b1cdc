import type { BrowserViewer } from "../../generated/gust_wasm";
import type { Frame, Socket } from "./socket";
import { openWebSocket } from "./websocket";
import { type SessionListener, WebTransportSocket } from "./webtransport";

export { HAS_WEBTRANSPORT } from "./webtransport";

/** Without a WebTransport handshake in this time, the viewer turns to the relays that have WebSocket. */
const FALLBACK_DELAY_MS = 400;
/** With this many open connections, fewer silent relays are no reason for that. */
const MIN_CONNECTION_COUNT = 3;
/** If it then has no connection for this long, it tries every relay again. */
const RETURN_DELAY_MS = 10_000;

type ViewerInput = (viewer: BrowserViewer) => void;

interface Connection {
  /** Undefined if the browser has refused the address. */
  socket?: Socket;
  isWebTransport: boolean;
  state: "dialling" | "handshaken" | "open";
}

/** Carries out a viewer's network commands, and detects a network that passes no UDP. */
export class Connections {
  readonly #updateViewer: (input: ViewerInput) => void;
  readonly #connections = new Map<number, Connection>();
  /** The WebTransport dials since the last handshake. */
  #unansweredCount = 0;
  #hasFallenBack = false;
  #timer: ReturnType<typeof setTimeout> | undefined;
  #isClosed = false;

  constructor(updateViewer: (input: ViewerInput) => void) {
    this.#updateViewer = (input) => this.#isClosed || updateViewer(input);
  }

  open(id: number, address: string, protocol: string): void {
    const listener: SessionListener = {
      handleHandshake: () => {
        connection.state = "handshaken";
        this.#unansweredCount = 0;
        if (this.#hasFallenBack) this.#updateViewer((viewer) => viewer.resumeWebTransport(false));
        this.#hasFallenBack = false;
      },
      handleOpen: () => {
        connection.state = "open";
        this.#updateViewer((viewer) => viewer.handleOpen(id));
      },
      handleFrame: (frame) => this.#updateViewer((viewer) => viewer.handleMessage(id, frame)),
      handleClose: () => {
        this.#connections.delete(id);
        this.#updateViewer((viewer) => viewer.handleClose(id, connection.state === "open"));
      },
    };
    const isWebTransport = address.startsWith("wt:");
    let socket: Socket | undefined;
    try {
      socket = isWebTransport
        ? new WebTransportSocket(address, protocol, listener)
        : openWebSocket(address, protocol, listener);
    } catch {
      queueMicrotask(() => this.#connections.has(id) && listener.handleClose());
    }
    const connection: Connection = { socket, isWebTransport, state: "dialling" };
    this.#connections.set(id, connection);
    this.#unansweredCount += Number(isWebTransport);
    if (isWebTransport || this.#hasFallenBack)
      this.#timer ??= setTimeout(
        () => this.#reviewTransport(),
        this.#hasFallenBack ? RETURN_DELAY_MS : FALLBACK_DELAY_MS,
      );
  }

  send(id: number, frame: Frame): void {
    this.#connections.get(id)?.socket?.send(frame);
  }

  close(id: number): void {
    this.#connections.get(id)?.socket?.close();
    this.#connections.delete(id);
  }

  closeAll(): void {
    this.#isClosed = true;
    clearTimeout(this.#timer);
    for (const id of this.#connections.keys()) this.close(id);
  }

  #reviewTransport(): void {
    this.#timer = undefined;
    const working = [...this.#connections.values()].filter(({ state }) => state !== "dialling");
    if (this.#hasFallenBack) {
      if (working.length > 0) return;
      this.#hasFallenBack = false;
      this.#updateViewer((viewer) => viewer.resumeWebTransport(true));
    } else if (
      !working.some(({ isWebTransport }) => isWebTransport) &&
      this.#unansweredCount >= (working.length < MIN_CONNECTION_COUNT ? 1 : MIN_CONNECTION_COUNT)
    ) {
      this.#updateViewer((viewer) => this.#fallBack(viewer));
    }
  }

  #fallBack(viewer: BrowserViewer): void {
    this.#hasFallenBack = viewer.fallBackToWebSocket();
    for (const [id, { isWebTransport }] of this.#connections) {
      if (!isWebTransport || !this.#hasFallenBack) continue;
      this.close(id);
      viewer.handleClose(id, false);
    }
  }
}
