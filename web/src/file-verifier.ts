// Verifies a file in a worker, since a large one takes seconds. The worker runs this same bundle.

import { loadVerifier, type VerifiedFile, verifyFile } from "./session";
import { PlayerError, type Progress, type Reason } from "./status";

/** The verifier holds a recording and its MP4 form in a 32-bit address space. */
export const MAX_FILE_SIZE = 512 << 20;
/** The verifier reads a file this many times. */
const PASS_COUNT = 2;
const PROGRESS_STEP_BYTES = 1 << 20;

export type VerifiedMovie = Omit<VerifiedFile, "movie"> & { movie: Blob };

interface VerificationRequest {
  file: Blob;
  /** The items of `localStorage`, which holds the known revocations and which a worker lacks. */
  storedItems: Map<string, string>;
}

type VerificationResponse = VerifiedMovie | { reason: Reason; message: string };

/** Rejects with a `PlayerError`, or never settles once `signal` has aborted. */
export async function verifyInWorker(
  file: Blob,
  signal: AbortSignal,
  handleProgress: (progress: Progress) => void,
): Promise<VerifiedMovie> {
  if (file.size > MAX_FILE_SIZE)
    throw new PlayerError("invalid_file", "it exceeds 512 MiB; check it with `gust verify`");
  const reportBytes = (byteCount: number) =>
    handleProgress({ phase: "verification", byteCount, totalByteCount: PASS_COUNT * file.size });
  reportBytes(0);
  let worker: Worker | undefined;
  const stopWorker = () => worker?.terminate();
  signal.addEventListener("abort", stopWorker);
  const response = await new Promise<VerificationResponse>((resolve, reject) => {
    worker = new Worker(import.meta.url, { type: "module" });
    worker.onmessage = ({ data }: MessageEvent<VerificationResponse | number>) =>
      typeof data === "number" ? reportBytes(data) : resolve(data);
    worker.onerror = reject;
    worker.postMessage({ file, storedItems: readStoredItems() } satisfies VerificationRequest);
  })
    // The page's policy forbids workers, or this script has another origin.
    .catch(() => computeResponse(file, reportBytes))
    .finally(stopWorker);
  if ("reason" in response) throw new PlayerError(response.reason, response.message);
  return response;
}

/** Runs in the worker. */
export function serveVerification(): void {
  onmessage = async ({ data: { file, storedItems } }: MessageEvent<VerificationRequest>) => {
    Object.assign(globalThis, { localStorage: { getItem: (key: string) => storedItems.get(key) } });
    postMessage(await computeResponse(file, (byteCount) => postMessage(byteCount)));
  };
}

async function computeResponse(
  file: Blob,
  reportBytes: (byteCount: number) => void,
): Promise<VerificationResponse> {
  try {
    const [content] = await Promise.all([file.arrayBuffer(), loadVerifier()]);
    let [readCount, reportedCount] = [0, 0];
    const verified = verifyFile(new Uint8Array(content), (byteCount) => {
      readCount += byteCount;
      if (readCount - reportedCount >= PROGRESS_STEP_BYTES)
        reportBytes((reportedCount = readCount));
    });
    return { ...verified, movie: new Blob([verified.movie], { type: "video/mp4" }) };
  } catch (error) {
    const { reason, message } =
      error instanceof PlayerError ? error : new PlayerError("invalid_file", error);
    return { reason, message };
  }
}

function readStoredItems(): Map<string, string> {
  try {
    return new Map(Object.entries<string>(localStorage));
  } catch {
    // Storage is blocked.
    return new Map();
  }
}
