import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer, type RequestListener } from "node:http";
import { createServer as createTlsServer, type ServerOptions } from "node:https";
import type { AddressInfo } from "node:net";
import path from "node:path";

const CONTENT_TYPES: Record<string, string> = {
  ".css": "text/css",
  ".html": "text/html",
  ".js": "text/javascript",
  ".svg": "image/svg+xml",
  ".wasm": "application/wasm",
};

/** Serves `directory` as a static web server does, and returns its URL. A missing file is empty. */
export async function serveDirectory(directory: string, tls?: ServerOptions): Promise<string> {
  const handleRequest: RequestListener = (request, response) => {
    const name = path.basename(request.url!.split("?")[0]!) || "index.html";
    response.setHeader("Content-Type", CONTENT_TYPES[path.extname(name)] ?? "text/plain");
    readFile(path.join(directory, name)).then(
      (content) => response.end(content),
      () => response.end(),
    );
  };
  const server = tls ? createTlsServer(tls, handleRequest) : createServer(handleRequest);
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  return `${tls ? "https" : "http"}://127.0.0.1:${(server.address() as AddressInfo).port}/`;
}
