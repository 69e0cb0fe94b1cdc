/* tslint:disable */
/* eslint-disable */
/**
 * A [`gust_media::EncodedFrame`], with the field names of WebCodecs. Times are microseconds.
 */
export interface Frame {
    data: Uint8Array<ArrayBuffer>;
    timestamp: number;
    decodeTimestamp: number;
    type: "key" | "delta";
}

/**
 * A [`gust_media::TrackFrames`].
 */
export interface Track {
    codec: string;
    description: Uint8Array<ArrayBuffer> | undefined;
    /**
     * The coded width and height of video, or the sample rate and channel count of audio.
     */
    dimensions: [number, number];
    /**
     * The width of a pixel divided by its height.
     */
    pixelAspect: number;
    frames: Frame[];
}

/**
 * A [`gust_media::clip::ClipSection`] with times in seconds.
 */
export interface FileSection {
    baseSeconds: number;
    startSeconds: number;
    endSeconds: number;
    moov: Uint8Array<ArrayBuffer>;
}

/**
 * A network command or a playback event.
 */
export type Output = { kind: "connect"; connection: number; url: string; protocol: string } | { kind: "send"; connection: number; frame: Uint8Array<ArrayBuffer> } | { kind: "close"; connection: number } | { kind: "fragment"; fragment: Fragment } | { kind: "renditions"; types: [string, string][] } | { kind: "flush"; reason: string | undefined } | { kind: "conflict"; proof: Uint8Array<ArrayBuffer> } | { kind: "rejected"; reason: string } | { kind: "raid"; channel: string } | { kind: "raidWithdrawn" };

/**
 * A recording or clip whose signatures are valid.
 */
export interface VerifiedFile {
    channel: string;
    firstSequence: number;
    /**
     * It is an exported clip, which may have C2PA credentials.
     */
    isClip: boolean;
    /**
     * The streamer's closed records show that it has every segment of a show.
     */
    isWholeShow: boolean;
    /**
     * Each interruption, with its time in `movie` in seconds.
     */
    gaps: [number, Gap][];
    /**
     * Each change of the captions, with its time in `movie` in seconds.
     */
    captions: [number, string][];
    /**
     * Why the signed payload is not video, in which case `movie` is empty.
     */
    mediaError: string | undefined;
    /**
     * Its video, as an unfragmented MP4 file without a `moov`.
     */
    movie: Uint8Array<ArrayBuffer>;
    /**
     * One for each consecutive audio format.
     */
    sections: FileSection[];
}

/**
 * An interruption of the video.
 */
export interface Gap {
    seconds: number;
    /**
     * As in event files, or `encoder` if the streamer's encoder reconnected.
     */
    reason: string;
}

/**
 * Consecutive frames, on a timeline without holes.
 */
export interface Fragment {
    media: Media;
    /**
     * Playback can start at it.
     */
    isKeyframe: boolean;
    /**
     * It is the first, or follows a gap or an encoder restart.
     */
    isDiscontinuity: boolean;
    hasNewInit: boolean;
    /**
     * False if only the audio advances, under a still picture or none.
     */
    hasVideo: boolean;
    mimeType: string;
    /**
     * The rotation and flip of its pictures, as matrix entries.
     */
    orientation: [number, number, number, number];
    /**
     * The name of its quality, if the stream has several.
     */
    rendition: string | undefined;
    startSeconds: number;
    endSeconds: number;
    /**
     * The time from which the display is no older than `capture_time_ms`.
     */
    displaySeconds: number;
    /**
     * Unix time on the publisher's clock.
     */
    captureTimeMs: number;
    /**
     * Capture time from this fragment to the newest media that a verified header announces.
     */
    backlogMs: number;
    /**
     * The sequence of its part, which tells its show.
     */
    sequence: number;
    /**
     * The fragment starts at or before the target of a seek.
     */
    isPreroll: boolean;
    /**
     * The captions on screen at its end, if the stream has had any.
     */
    caption: string | undefined;
    /**
     * What is missing before the fragment.
     */
    gap: Gap | undefined;
}

/**
 * Missing video that no fragment follows.
 */
export interface FinalGap {
    /**
     * Unix time on the publisher's clock.
     */
    endCaptureTimeMs: number;
    reason: string;
}

/**
 * The media of a fragment.
 */
export type Media = { kind: "boxes"; data: Uint8Array<ArrayBuffer>; init: Uint8Array<ArrayBuffer> | undefined } | { kind: "frames"; video: Track | undefined; audio: Track | undefined };

/**
 * The sequences of a show.
 */
export interface ShowSpan {
    first: number;
    last: number;
    /**
     * The last title that the session has seen for it, or else the one in its signed record.
     */
    title: string | undefined;
    /**
     * Only revoked keys signed its records. The streamer may have vouched for its video.
     */
    isRevoked: boolean;
}

/**
 * The sequences that can be played. A sequence is about a Unix second.
 */
export interface Range {
    first: number;
    last: number;
    /**
     * The first sequence of the newest broadcast.
     */
    broadcastStart: number;
    hasEnded: boolean;
}

/**
 * The state of a session.
 */
export interface SessionStatus {
    /**
     * Named as in event files.
     */
    state: string;
    /**
     * Why no live video plays: named as in event files, or `not_video`.
     */
    reason: string | undefined;
    /**
     * The `did:key` of the channel.
     */
    channel: string;
    /**
     * The streamer's signed claims.
     */
    name: string | undefined;
    title: string | undefined;
    /**
     * The age of the frame on display.
     */
    lagMs: number | undefined;
    /**
     * To the relay that sends the live video.
     */
    roundTripMs: number | undefined;
    range: Range | undefined;
    /**
     * The retained shows, oldest first.
     */
    shows: ShowSpan[];
    /**
     * `shows` rests on the channel's records, and not only on its newest header.
     */
    hasShowRecords: boolean;
    /**
     * The highest sequence that the session has played or skipped.
     */
    passedSequence: number | undefined;
    /**
     * The names of the stream's qualities, highest first.
     */
    renditions: string[];
    /**
     * The target of a seek has not arrived.
     */
    isSeeking: boolean;
}

/**
 * What a streamer has signed about a listed show.
 */
export interface VerifiedListing {
    channel: string;
    name?: string;
    title?: string;
    category?: string;
    language?: string;
    /**
     * Unix seconds.
     */
    startedAt: number;
    image?: Uint8Array<ArrayBuffer>;
}


/**
 * A verifying viewer. After each call, call `pollOutput` until it returns `undefined`.
 */
export class BrowserViewer {
    free(): void;
    [Symbol.dispose](): void;
    /**
     * Turns to the relays that have WebSocket, because UDP seems blocked. Returns false if none is known.
     */
    fallBackToWebSocket(): boolean;
    /**
     * Returns the state of the session.
     */
    getStatus(): SessionStatus;
    /**
     * Reports that a connection closed or failed to open.
     */
    handleClose(id: number, was_open: boolean): void;
    /**
     * Reports the capture time of the frame on display.
     */
    handleDisplayed(capture_time_ms: number): void;
    /**
     * Processes a message, which must be exactly one frame.
     */
    handleMessage(id: number, data: Uint8Array | number[]): void;
    /**
     * Reports that a connection opened.
     */
    handleOpen(id: number): void;
    /**
     * Runs the timers that are due.
     */
    handleTimeout(): void;
    /**
     * Starts watching a share link live. `seed` is 32 secret random bytes. With `only_relay`, no
     * other relay is contacted. `seed_lists` are the texts of seed lists, or of their pages for `page_key`.
     */
    constructor(link: string, only_relay: string | null | undefined, seed: Uint8Array | number[], seed_lists: string[], page_key: number, has_webtransport: boolean);
    /**
     * Returns the next command or event.
     */
    pollOutput(): Output | undefined;
    /**
     * Omits the audio from the next keyframe on.
     */
    removeAudio(): void;
    /**
     * Undoes that. A viewer that `is_isolated` also dials new relays at once.
     */
    resumeWebTransport(is_isolated: boolean): void;
    /**
     * Plays from Unix time `seconds`. In an outage, it moves to the video before it if that follows `lower_bound`.
     */
    seekTo(seconds: number, lower_bound?: number | null): void;
    /**
     * Selects WebCodecs or Media Source Extensions for live video. After the first fragment it takes
     * effect with `watchChannel`.
     */
    selectLiveDecoding(uses_web_codecs: boolean): void;
    /**
     * Selects a quality by name, or `auto`, which stays below the quality `undecodable_name`.
     */
    selectRendition(name: string, undecodable_name?: string | null): void;
    /**
     * Stops or resumes the output of fragments. Revocations keep arriving.
     */
    setPaused(is_paused: boolean): void;
    /**
     * Returns the video that is missing after the last fragment, once. Call it at the end of a show.
     */
    takeFinalGap(): FinalGap | undefined;
    /**
     * Switches to the live edge of `channel`. Connections and revocations are kept.
     */
    watchChannel(channel: string): void;
    /**
     * The share link of the current channel.
     */
    readonly link: string;
}

/**
 * A recording that is verified against the channel that it names, and the revocations that this browser knows.
 */
export class RemoteRecording {
    free(): void;
    [Symbol.dispose](): void;
    /**
     * Returns the offset of the first authentic part in `bytes`, its sequence, and that of its keyframe.
     */
    findPart(bytes: Uint8Array | number[]): Float64Array | undefined;
    /**
     * Returns the `did:key` of the channel.
     */
    getChannel(): string;
    /**
     * `head` is the start of the file, up to its first part at least.
     */
    constructor(head: Uint8Array | number[]);
    /**
     * Verifies the next `bytes`, which are the file's last if `is_ended`, and returns the media that they complete.
     */
    pushBytes(bytes: Uint8Array | number[], is_ended: boolean): Fragment[];
    /**
     * Reads the last `bytes` of the file. Returns its last sequence, unless they are too few.
     */
    readTail(bytes: Uint8Array | number[]): number | undefined;
    /**
     * Continues with the entry at `offset`. Fragments before `target_sequence` are marked as preroll.
     */
    startAt(offset: number, target_sequence: number): void;
}

/**
 * Returns the `gust://` form of a share link in any form.
 */
export function normalizeLink(text: string): string;

/**
 * Verifies `file` against the channel that it names, and the revocations that this browser knows. It
 * checks the signatures in two passes.
 */
export function verifyFile(file: Uint8Array | number[], listener: { handleRead(byteCount: number): void }): VerifiedFile;

/**
 * Verifies the `records` of an open, listed show of the channel and network of `link`, and its `thumbnail`.
 */
export function verifyListing(link: string, records: Uint8Array | number[], thumbnail?: Uint8Array | number[] | null): VerifiedListing;

export type InitInput = RequestInfo | URL | Response | BufferSource | WebAssembly.Module;

export interface InitOutput {
    readonly memory: WebAssembly.Memory;
    readonly __wbg_browserviewer_free: (a: number, b: number) => void;
    readonly __wbg_remoterecording_free: (a: number, b: number) => void;
    readonly browserviewer_fallBackToWebSocket: (a: number) => number;
    readonly browserviewer_getStatus: (a: number) => [number, number, number];
    readonly browserviewer_handleClose: (a: number, b: number, c: number) => void;
    readonly browserviewer_handleDisplayed: (a: number, b: number) => void;
    readonly browserviewer_handleMessage: (a: number, b: number, c: number, d: number) => void;
    readonly browserviewer_handleOpen: (a: number, b: number) => void;
    readonly browserviewer_handleTimeout: (a: number) => void;
    readonly browserviewer_link: (a: number) => [number, number];
    readonly browserviewer_new: (a: number, b: number, c: number, d: number, e: number, f: number, g: number, h: number, i: number, j: number) => [number, number, number];
    readonly browserviewer_pollOutput: (a: number) => [number, number, number];
    readonly browserviewer_removeAudio: (a: number) => void;
    readonly browserviewer_resumeWebTransport: (a: number, b: number) => void;
    readonly browserviewer_seekTo: (a: number, b: number, c: number, d: number) => [number, number];
    readonly browserviewer_selectLiveDecoding: (a: number, b: number) => void;
    readonly browserviewer_selectRendition: (a: number, b: number, c: number, d: number, e: number) => void;
    readonly browserviewer_setPaused: (a: number, b: number) => void;
    readonly browserviewer_takeFinalGap: (a: number) => [number, number, number];
    readonly browserviewer_watchChannel: (a: number, b: number, c: number) => [number, number];
    readonly normalizeLink: (a: number, b: number) => [number, number, number, number];
    readonly remoterecording_findPart: (a: number, b: number, c: number) => [number, number];
    readonly remoterecording_getChannel: (a: number) => [number, number];
    readonly remoterecording_new: (a: number, b: number) => [number, number, number];
    readonly remoterecording_pushBytes: (a: number, b: number, c: number, d: number) => [number, number, number];
    readonly remoterecording_readTail: (a: number, b: number, c: number) => [number, number, number, number];
    readonly remoterecording_startAt: (a: number, b: number, c: number) => [number, number];
    readonly verifyFile: (a: number, b: number, c: any) => [number, number, number];
    readonly verifyListing: (a: number, b: number, c: number, d: number, e: number, f: number) => [number, number, number];
    readonly __wbindgen_malloc: (a: number, b: number) => number;
    readonly __wbindgen_realloc: (a: number, b: number, c: number, d: number) => number;
    readonly __wbindgen_free: (a: number, b: number, c: number) => void;
    readonly __wbindgen_exn_store: (a: number) => void;
    readonly __externref_table_alloc: () => number;
    readonly __wbindgen_externrefs: WebAssembly.Table;
    readonly __externref_table_dealloc: (a: number) => void;
    readonly __externref_drop_slice: (a: number, b: number) => void;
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
