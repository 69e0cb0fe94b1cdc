import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { type AddressInfo, createServer } from "node:net";
import path from "node:path";
import type { BackgroundProcess, Cluster } from "./cluster";
import { waitUntil } from "./wait";

/**
 * Serves the cluster's directory `site` with compression, in one process. `directives` are further ones of the
 * `server` block.
 */
export async function startNginx(
  cluster: Cluster,
  directives: string,
): Promise<{ url: string; server: BackgroundProcess }> {
  const listener = createServer();
  await once(listener.listen(0, "127.0.0.1"), "listening");
  const { port } = listener.address() as AddressInfo;
  await once(listener.close(), "close");
  const temporaryPaths = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map(
    (name) => `${name}_temp_path ${name};`,
  );
  writeFileSync(
    path.join(cluster.directory, "nginx.conf"),
    `daemon off; master_process off; pid nginx.pid; events {}
     http {
       types { text/html html; text/css css; text/javascript js; image/svg+xml svg; }
       default_type application/octet-stream;
       access_log off; gzip on; gzip_types *; ${temporaryPaths.join(" ")}
       server { listen 127.0.0.1:${port}; root site; ${directives} }
     }`,
  );
  // Debian installs it in a directory that only root has in `PATH`.
  const server = cluster.spawnProcess(
    `env PATH=${process.env.PATH}:/usr/sbin nginx -e stderr -p ${cluster.directory} -c nginx.conf`,
  );
  const url = `http://127.0.0.1:${port}/`;
  await waitUntil("nginx", () => fetch(url, { method: "HEAD" }).catch(() => undefined));
  return { url, server };
}
