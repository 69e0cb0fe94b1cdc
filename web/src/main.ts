// The entry point of `gust-player.js`, in a page and in the worker that verifies files.

import { serveVerification } from "./file-verifier";

if ("document" in globalThis) await import("./player-element");
else serveVerification();
