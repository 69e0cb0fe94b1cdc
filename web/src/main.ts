// The entry point of `gust-player.js`: in a page, in its two workers and on the audio thread.

import { WORKER_NAME } from "./decoding/messages";
import { serveDecoding } from "./decoding/worker";
import { serveSound } from "./decoding/worklet";

/** For the page of a directory. */
export const verifyListing: typeof import("./listing").verifyListing = async (...parameters) =>
  (await import("./listing")).verifyListing(...parameters);

// The audio thread lacks what the other modules use as they load.
if ("registerProcessor" in globalThis) serveSound();
else if ("document" in globalThis) await import("./player-element");
else if (self.name === WORKER_NAME) serveDecoding();
else (await import("./file-verifier")).serveVerification();
