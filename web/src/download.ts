// Downloads over HTTP, with a timeout and retries.

import { PlayerError } from "./status";

/** A request fails if its server sends nothing for this long. */
const SILENCE_TIMEOUT_MS = 8000;
const RETRY_DELAY_MS = { min: 500, max: 4000 };

/** A failure that a later request may not have. */
export class TransientError extends PlayerError {
  constructor(cause: unknown) {
    super("download_failed", cause);
  }
}

/** The origins and URLs that this page's content security policy has refused. `fetch` names no cause. */
const blockedPrefixes = new Set<string>();
addEventListener("securitypolicyviolation", ({ blockedURI, disposition }) => {
  if (disposition === "enforce" && /^https?:/.test(blockedURI)) blockedPrefixes.add(blockedURI);
});

/** Resolves to a successful response. It rejects, and its body fails, with a `PlayerError`. */
export async function sendRequest(
  url: string,
  signal?: AbortSignal,
  options?: RequestInit,
): Promise<Response> {
  signal?.throwIfAborted();
  const controller = new AbortController();
  signal?.addEventListener("abort", () => controller.abort(), { signal: controller.signal });
  const awaitServer = async <Value>(promise: Promise<Value>): Promise<Value> => {
    const timer = setTimeout(() => controller.abort("the server is silent"), SILENCE_TIMEOUT_MS);
    try {
      return await promise;
    } catch (error) {
      const cause: unknown = controller.signal.reason ?? error;
      controller.abort();
      throw explainBlock(url) ?? new TransientError(cause);
    } finally {
      clearTimeout(timer);
    }
  };
  const response = await awaitServer(fetch(url, { ...options, signal: controller.signal }));
  const { status } = response;
  if (!response.ok || !response.body) {
    controller.abort();
    const cause = `HTTP status ${status}`;
    const isTransient = status >= 500 || status === 408 || status === 429;
    throw isTransient ? new TransientError(cause) : new PlayerError("download_failed", cause);
  }
  const reader = response.body.getReader();
  const body = new ReadableStream<Uint8Array>({
    async pull(output) {
      const { value } = await awaitServer(reader.read());
      if (value) return output.enqueue(value);
      output.close();
      controller.abort();
    },
    cancel: () => controller.abort(),
  });
  return new Response(body, response);
}

/** Waits before retry number `retryCount`, for a random time so that an audience does not return at once. */
export function waitBeforeRetry(retryCount: number): Promise<void> {
  const delayMs = Math.min(RETRY_DELAY_MS.min * 2 ** retryCount, RETRY_DELAY_MS.max);
  return new Promise((resolve) => setTimeout(resolve, delayMs * (0.5 + Math.random() / 2)));
}

/** Repeats `download` until it succeeds or `signal` aborts. `handleFailure` may throw to end that. */
export async function retryDownload<Value>(
  download: () => Promise<Value>,
  signal: AbortSignal,
  handleFailure: (error: unknown) => void,
): Promise<Value> {
  for (let retryCount = 1; ; retryCount++) {
    try {
      return await download();
    } catch (error) {
      signal.throwIfAborted();
      handleFailure(error);
    }
    await waitBeforeRetry(retryCount);
  }
}

/** Returns an error if this page, and not the server, is why a request for `url` has failed. */
function explainBlock(url: string): PlayerError | undefined {
  if ([...blockedPrefixes].some((prefix) => url.startsWith(prefix)))
    return new PlayerError("download_blocked", "its content security policy forbids the address");
  const isInsecure = /^http:\/\/(?!(localhost|127\.[\d.]+|\[::1\])[:/])/.test(url);
  if (isInsecure && location.protocol === "https:")
    return new PlayerError("download_blocked", "an https: page needs an https: address");
}
