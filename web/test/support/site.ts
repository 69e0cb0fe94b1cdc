import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { readFile } from "node:fs/promises";
import { createServer, type RequestListener } from "node:http";
import { createServer as createTlsServer, type ServerOptions } from "node:https";
import type { AddressInfo } from "node:net";
import path from "node:path";
import type { Cluster } from "./cluster";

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

/** Gives the relays `wss://` addresses, and returns their certificate and key. */
export async function secureRelays(cluster: Cluster): Promise<ServerOptions> {
  await cluster.runCommand(`openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes
      -subj /CN=127.0.0.1 -keyout key.pem -out cert.pem`);
  const [cert, key] = ["cert.pem", "key.pem"].map((name) => path.join(cluster.directory, name));
  await cluster.configureRelays(
    "browser",
    ({ browser_url }) => `url = "${browser_url.replace("ws:", "wss:")}"
        certificate_chain = "${cert}"\nprivate_key = "${key}"`,
  );
  const network = path.join(cluster.directory, "network.toml");
  writeFileSync(network, readFileSync(network, "utf8").replaceAll("ws://", "wss://"));
  return { cert: readFileSync(cert!), key: readFileSync(key!) };
}

/** Gives the relays `wss://` addresses, exports the player to `site`, and returns its HTTPS URL. */
export async function exportSecureSite(cluster: Cluster): Promise<string> {
  const tls = await secureRelays(cluster);
  await cluster.runCommand("gust player export --network network.toml --output site");
  return serveDirectory(path.join(cluster.directory, "site"), tls);
}
