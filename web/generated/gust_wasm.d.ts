/* tslint:disable */
/* eslint-disable */
/**
 * A network command or a playback event.
 */
export type Output = { kind: "connect"; connection: number; url: string; protocol: string } | { kind: "send"; connection: number; frame: Uint8Array<ArrayBuffer> } | { kind: "close"; connection: number } | { kind: "fragment"; fragment: Fragment } | { kind: "gap"; seconds: number; reason: string } | { kind: "flush" } | { kind: "conflict"; proof: Uint8Array<ArrayBuffer> } | { kind: "rejected"; reason: string } | { kind: "raid"; channel: string } | { kind: "warning"; message: string };

/**
 * One `moof` and `mdat`, on a timeline without holes.
 */
export interface Fragment {
    data: Uint8Array<ArrayBuffer>;
    /**
     * The initialization segment, present exactly if the fragment starts with a keyframe.
     */
    init: Uint8Array<ArrayBuffer> | undefined;
    hasNewInit: boolean;
    /**
     * False if only the audio advances, under a still picture or none.
     */
    hasVideo: boolean;
    mimeType: string;
    startSeconds: number;
    endSeconds: number;
    /**
     * Unix time on the publisher's clock.
     */
    captureTimeMs: number;
    /**
     * Capture time from this fragment to the newest media that a verified header announces.
     */
    backlogMs: number;
    /**
     * The first sequence of the fragment's broadcast.
     */
    firstSequence: number;
}


/**
 * A verifying viewer. After each call, call `pollOutput` until it returns `undefined`.
 */
export class BrowserViewer {
    free(): void;
    [Symbol.dispose](): void;
    /**
     * Reports that a WebSocket closed or failed to open.
     */
    handleClose(id: number, was_open: boolean): void;
    /**
     * Reports the capture time of the frame on display.
     */
    handleDisplayed(capture_time_ms: number): void;
    /**
     * Processes a WebSocket message, which must be exactly one frame.
     */
    handleMessage(id: number, data: Uint8Array | number[]): void;
    /**
     * Reports that a WebSocket opened.
     */
    handleOpen(id: number): void;
    /**
     * Runs the timers that are due.
     */
    handleTimeout(): void;
    /**
     * Starts watching a share link live. `seed` is 32 secret random bytes. With `only_relay`, no
     * other relay is contacted. `seed_lists` are the texts of seed lists.
     */
    constructor(link: string, only_relay: string | null | undefined, seed: Uint8Array | number[], seed_lists: string[]);
    /**
     * Returns the next command or event.
     */
    pollOutput(): Output | undefined;
    /**
     * Stops or resumes the output of fragments. Revocations keep arriving.
     */
    setPaused(is_paused: boolean): void;
    /**
     * Switches to `channel` at `sequence`, or live. Connections and revocations are kept.
     */
    watchChannel(channel: string, sequence?: number | null): void;
    /**
     * The `did:key` of the current channel.
     */
    readonly channel: string;
    /**
     * The age of the frame on display.
     */
    readonly lagMs: number | undefined;
    /**
     * The share link of the current channel.
     */
    readonly link: string;
    /**
     * The viewer state, named as in event files.
     */
    readonly state: string;
}

export type InitInput = RequestInfo | URL | Response | BufferSource | WebAssembly.Module;

export interface InitOutput {
    readonly memory: WebAssembly.Memory;
    readonly __wbg_browserviewer_free: (a: number, b: number) => void;
    readonly browserviewer_channel: (a: number) => [number, number];
    readonly browserviewer_handleClose: (a: number, b: number, c: number) => void;
    readonly browserviewer_handleDisplayed: (a: number, b: number) => void;
    readonly browserviewer_handleMessage: (a: number, b: number, c: number, d: number) => void;
    readonly browserviewer_handleOpen: (a: number, b: number) => void;
    readonly browserviewer_handleTimeout: (a: number) => void;
    readonly browserviewer_lagMs: (a: number) => [number, number];
    readonly browserviewer_link: (a: number) => [number, number];
    readonly browserviewer_new: (a: number, b: number, c: number, d: number, e: number, f: number, g: number, h: number) => [number, number, number];
    readonly browserviewer_pollOutput: (a: number) => [number, number, number];
    readonly browserviewer_setPaused: (a: number, b: number) => void;
    readonly browserviewer_state: (a: number) => [number, number];
    readonly browserviewer_watchChannel: (a: number, b: number, c: number, d: number, e: number) => [number, number];
    readonly __wbindgen_malloc: (a: number, b: number) => number;
    readonly __wbindgen_realloc: (a: number, b: number, c: number, d: number) => number;
    readonly __wbindgen_free: (a: number, b: number, c: number) => void;
    readonly __wbindgen_exn_store: (a: number) => void;
    readonly __externref_table_alloc: () => number;
    readonly __wbindgen_externrefs: WebAssembly.Table;
    readonly __externref_drop_slice: (a: number, b: number) => void;
    readonly __externref_table_dealloc: (a: number) => void;
    readonly __wbindgen_start: () => void;
}

export type SyncInitInput = BufferSource | WebAssembly.Module;

/**
 * Instantiates the given `module`, which can either be bytes or
 * a precompiled `WebAssembly.Module`.
 *
 * @param {{ module: SyncInitInput }} module - Passing `SyncInitInput` directly is deprecated.
 *
 * @returns {InitOutput}
 */
export function initSync(module: { module: SyncInitInput } | SyncInitInput): InitOutput;

/**
 * If `module_or_path` is {RequestInfo} or {URL}, makes a request and
 * for everything else, calls `WebAssembly.instantiate` directly.
 *
 * @param {{ module_or_path: InitInput | Promise<InitInput> }} module_or_path - Passing `InitInput` directly is deprecated.
 *
 * @returns {Promise<InitOutput>}
 */
export default function __wbg_init (module_or_path?: { module_or_path: InitInput | Promise<InitInput> } | InitInput | Promise<InitInput>): Promise<InitOutput>;
