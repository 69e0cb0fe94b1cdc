import { XzReadableStream } from "xz-decompress";
import initializeWasm, * as wasm from "../generated/gust_wasm";
import { BrowserViewer, type Output, type SessionStatus } from "../generated/gust_wasm";
import { sendRequest } from "./download";
import { PlayerError, type Reason } from "./status";
import { PAGE_KEY, type SeedLists } from "./seeds";
import { Connections, HAS_WEBTRANSPORT } from "./transport/connections";

export type {
  FinalGap,
  Fragment,
  Frame,
  Gap,
  Media,
  SessionStatus,
  ShowSpan,
  Track,
  VerifiedFile,
} from "../generated/gust_wasm";
export type SessionEvent = Exclude<Output, { kind: "connect" | "send" | "close" }>;

/** What to watch, and through which relays. */
export interface SessionTarget {
  link: string;
  onlyRelay: string | null;
  seeds: SeedLists;
}

let wasmLoad: Promise<unknown> | undefined;

/** Loads the verifier from the directory of this script. After a failure, the next call retries. */
export function loadVerifier(): Promise<unknown> {
  wasmLoad ??= downloadVerifier().catch((error) => {
    wasmLoad = undefined;
    throw new PlayerError("load_failed", error);
  });
  return wasmLoad;
}

/** The file is stored with xz, so that it is small whatever the web server does. */
async function downloadVerifier(): Promise<unknown> {
  const response = await sendRequest(new URL("gust-player.wasm", import.meta.url).href);
  const module = new XzReadableStream(response.body!);
  const headers = { "Content-Type": "application/wasm" };
  return initializeWasm({ module_or_path: new Response(module, { headers }) });
}

export function normalizeLink(text: string): string {
  return attributeErrors("invalid_link", () => wasm.normalizeLink(text));
}

export function verifyFile(
  content: Uint8Array,
  handleRead: (byteCount: number) => void,
): wasm.VerifiedFile {
  return attributeErrors("invalid_file", () => wasm.verifyFile(content, { handleRead }));
}

function attributeErrors<Value>(reason: Reason, getValue: () => Value): Value {
  try {
    return getValue();
  } catch (error) {
    throw new PlayerError(reason, error);
  }
}

/** Connects the sans-IO viewer to relays. `loadVerifier` must have resolved. */
export class Session {
  readonly #viewer: BrowserViewer;
  readonly #handleEvent: (event: SessionEvent) => void;
  readonly #connections = new Connections((input) => this.updateViewer(input));
  #isClosed = false;

  constructor(target: SessionTarget, handleEvent: (event: SessionEvent) => void) {
    const seed = crypto.getRandomValues(new Uint8Array(32));
    this.#viewer = attributeErrors(
      target.seeds.isComplete ? "invalid_link" : "unreachable",
      () =>
        new BrowserViewer(
          target.link,
          target.onlyRelay,
          seed,
          target.seeds.texts,
          PAGE_KEY,
          HAS_WEBTRANSPORT,
        ),
    );
    this.#handleEvent = handleEvent;
  }

  get link(): string {
    return this.#viewer.link;
  }

  getStatus(): SessionStatus {
    return this.#viewer.getStatus();
  }

  /**
   * Applies `input` to the viewer, runs its due timers and carries out its output. Messages thus
   * keep the timers running in a hidden tab, where the browser throttles `setInterval`.
   */
  updateViewer(input?: (viewer: BrowserViewer) => void): void {
    input?.(this.#viewer);
    this.#viewer.handleTimeout();
    for (let output; !this.#isClosed && (output = this.#viewer.pollOutput());) {
      if (output.kind === "connect")
        this.#connections.open(output.connection, output.url, output.protocol);
      else if (output.kind === "send") this.#connections.send(output.connection, output.frame);
      else if (output.kind === "close") this.#connections.close(output.connection);
      else this.#handleEvent(output);
    }
  }

  /** The garbage collector frees the viewer. `free` would throw after a wasm trap. */
  close(): void {
    this.#isClosed = true;
    this.#connections.closeAll();
  }
}
