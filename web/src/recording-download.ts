// Reads a recording on a web server with range requests. It has no index, so a seek searches it.

import { RemoteRecording } from "../generated/gust_wasm";
import { retryDownload, sendRequest, TransientError } from "./download";
import { MAX_FILE_SIZE } from "./file-verifier";
import { type Fragment, loadVerifier } from "./session";
import { PlayerError, type Progress } from "./status";

/** The magic and the version. */
const HEADER_LENGTH = 9;
/** Holds a whole part wherever it starts. */
const PROBE_LENGTH = 192 << 10;
/** Vouches that were added to a recording of several days follow its last part. */
const MAX_TAIL_LENGTH = 12 << 20;
/** Reads start short, for a quick first picture, and double up to this. */
const MAX_READ_LENGTH = 4 << 20;
/** A search ends this many sequences before its target. */
const MAX_LEAD_SEQUENCES = 2;
const MAX_SIZE_REQUEST_COUNT = 1000;

/** An authentic part, and where its entry starts. */
interface Probe {
  offset: number;
  sequence: number;
  keyframeSequence: number;
}

/** A clip, and a file on a server without range requests, are downloaded whole. */
export async function openRecording(
  url: string,
  signal: AbortSignal,
  handleProgress: (progress: Progress) => void,
): Promise<RecordingDownload | Blob> {
  const range = /\.mp4(\?|$)/i.test(url) ? undefined : `bytes=0-${PROBE_LENGTH - 1}`;
  const [response] = await Promise.all([request(url, signal, range), loadVerifier()]);
  if (response.status !== 206) return readBody(response, MAX_FILE_SIZE, handleProgress);
  const head = await readBytes(response, PROBE_LENGTH);
  // Another origin exposes `Content-Range` only if it says so.
  const statedSize = Number(response.headers.get("Content-Range")?.split("/")[1]);
  const size = statedSize || (await measureSize(url, head.length, signal));
  const download = new RecordingDownload(url, size, head);
  await download.readTail(signal);
  return download;
}

/**
 * Finds the size of a file of at least `minSize` bytes from the lengths of open ranges, which a server may shorten.
 * The length of a whole response may be that of its compressed form.
 */
async function measureSize(url: string, minSize: number, signal: AbortSignal): Promise<number> {
  for (let size = minSize, count = 0; count < MAX_SIZE_REQUEST_COUNT; count++) {
    const response = await request(url, signal, `bytes=${size - 1}-`);
    void response.body?.cancel();
    const length = Number(response.headers.get("Content-Length"));
    if (response.status !== 206 || !(length > 0)) break;
    if (length === 1) return size;
    size += length - 1;
  }
  throw new PlayerError("download_failed", "the server states no size");
}

export class RecordingDownload {
  readonly channel: string;
  readonly firstSequence: number;
  lastSequence = 0;
  /** Why the last request failed, until one succeeds. */
  failure: unknown;
  readonly #recording: RemoteRecording;
  readonly #start: Probe;
  readonly #probes: Probe[] = [];

  constructor(
    readonly url: string,
    readonly size: number,
    head: Uint8Array,
  ) {
    this.#recording = verify(() => new RemoteRecording(head));
    const sequence = this.#recording.findPart(head)?.[1];
    if (sequence === undefined) throw new PlayerError("invalid_file", "its first part is forged");
    this.channel = this.#recording.getChannel();
    this.firstSequence = sequence;
    this.#start = { offset: HEADER_LENGTH, sequence, keyframeSequence: sequence };
  }

  /** The end of the file has its revocations. */
  async readTail(signal: AbortSignal): Promise<void> {
    for (let length = PROBE_LENGTH; length <= MAX_TAIL_LENGTH; length *= 4) {
      const tail = await this.#requestRange(Math.max(this.size - length, 0), length, signal);
      const sequence = verify(() => this.#recording.readTail(tail));
      if (sequence !== undefined) return void (this.lastSequence = sequence);
    }
    throw new PlayerError("invalid_file", "its end has no signed part");
  }

  /** Yields verified media, from the keyframe at or before `sequence - leadCount` to the end. */
  async *readFragments(
    sequence: number,
    leadCount: number,
    signal: AbortSignal,
  ): AsyncGenerator<Fragment> {
    const { keyframeSequence } = await this.#findBefore(sequence - leadCount, signal);
    let { offset } = await this.#findBefore(keyframeSequence, signal);
    signal.throwIfAborted();
    this.#recording.startAt(offset, sequence);
    let length = 2 * PROBE_LENGTH;
    for (; offset < this.size; length = Math.min(2 * length, MAX_READ_LENGTH)) {
      const bytes = await this.#readRange(offset, length, signal);
      offset += bytes.length;
      yield* verify(() => this.#recording.pushBytes(bytes, offset >= this.size));
    }
  }

  /** Returns a part shortly before `sequence`, or the start. */
  async #findBefore(sequence: number, signal: AbortSignal): Promise<Probe> {
    let low = this.#start;
    let high = { offset: this.size, sequence: this.lastSequence + 1 };
    for (const probe of this.#probes)
      if (probe.sequence < sequence) low = probe.offset > low.offset ? probe : low;
      else if (probe.offset < high.offset) high = probe;
    for (let step = 1; sequence - low.sequence > MAX_LEAD_SEQUENCES; step++) {
      const length = high.offset - low.offset;
      if (length <= 2 * PROBE_LENGTH) break;
      // Every third step bisects, which bounds the search at any bitrate.
      const estimate = (sequence - 1 - low.sequence) / (high.sequence - low.sequence);
      const share = step % 3 === 0 ? 0.5 : Math.min(estimate, 1);
      const offset = low.offset + 1 + Math.floor((length - PROBE_LENGTH) * share);
      const found = this.#recording.findPart(await this.#readRange(offset, PROBE_LENGTH, signal));
      const probe = found && {
        offset: offset + found[0]!,
        sequence: found[1]!,
        keyframeSequence: found[2]!,
      };
      if (probe) this.#probes.push(probe);
      if (probe && probe.sequence < sequence) low = probe;
      else high = { offset, sequence: probe?.sequence ?? high.sequence };
    }
    return low;
  }

  /** Retries for as long as the position is needed. The server has had this file, whatever it answers now. */
  async #readRange(offset: number, maxLength: number, signal: AbortSignal): Promise<Uint8Array> {
    const bytes = await retryDownload(
      () => this.#requestRange(offset, maxLength, signal),
      signal,
      (error) => (this.failure = error),
    );
    this.failure = undefined;
    return bytes;
  }

  async #requestRange(offset: number, maxLength: number, signal: AbortSignal): Promise<Uint8Array> {
    const length = Math.min(maxLength, this.size - offset);
    const response = await request(this.url, signal, `bytes=${offset}-${offset + length - 1}`);
    const bytes = await readBytes(response, length);
    signal.throwIfAborted();
    if (response.status === 206 && bytes.length > 0) return bytes;
    throw new TransientError("the server has ignored a range");
  }
}

function request(url: string, signal: AbortSignal, range?: string): Promise<Response> {
  const headers = range === undefined ? undefined : { Range: range };
  return sendRequest(url, signal, { headers, credentials: "omit" });
}

async function readBytes(response: Response, maxLength: number): Promise<Uint8Array> {
  return new Uint8Array(await (await readBody(response, maxLength)).arrayBuffer());
}

async function readBody(
  response: Response,
  maxLength: number,
  handleProgress?: (progress: Progress) => void,
): Promise<Blob> {
  const [reader, chunks] = [response.body!.getReader(), [] as Uint8Array<ArrayBuffer>[]];
  const totalByteCount = Number(response.headers.get("Content-Length"));
  for (let byteCount = 0; Math.max(byteCount, totalByteCount) <= maxLength;) {
    const { value } = await reader.read();
    if (!value) return new Blob(chunks);
    chunks.push(value);
    byteCount += value.length;
    handleProgress?.({ phase: "download", byteCount, totalByteCount });
  }
  void reader.cancel();
  throw new PlayerError(
    "download_failed",
    "above 512 MiB, it must be a recording served in ranges",
  );
}

function verify<Value>(getValue: () => Value): Value {
  try {
    return getValue();
  } catch (error) {
    throw new PlayerError("invalid_file", error);
  }
}
