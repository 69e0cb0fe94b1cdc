import { once } from "node:events";
import { type AddressInfo, connect, createServer, type Server, type Socket } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import type { Page } from "playwright-core";
import type { Cluster, RelayEntry } from "./cluster";

/** A loopback TCP proxy that delays what the server sends. It ends with its connections. */
export class DelayProxy {
  getDelayMs = () => 0;
  handleClientData: ((data: Buffer) => void) | undefined;
  readonly #target: URL;
  readonly #server: Server;
  readonly #clients = new Set<Socket>();
  #silentClients = new Set<Socket>();
  #isOffline = false;
  #hold = Promise.resolve();

  constructor(targetUrl: string) {
    this.#target = new URL(targetUrl);
    this.#server = createServer({ noDelay: true }, (client) => {
      if (this.#isOffline) return void client.destroy();
      this.#clients.add(client);
      const server = connect({
        host: this.#target.hostname,
        port: Number(this.#target.port),
        noDelay: true,
      });
      let delivery: Promise<unknown> = Promise.resolve();
      client.on("data", (data: Buffer) => this.handleClientData?.(data)).pipe(server);
      server.on("data", (data) => {
        if (this.#silentClients.has(client)) return;
        delivery = Promise.all([delivery, this.#hold, sleep(this.getDelayMs())]).then(() =>
          client.write(data),
        );
      });
      for (const event of ["error", "close"]) {
        client.on(event, () => server.destroy());
        server.on(event, () => this.#silentClients.has(client) || client.destroy());
      }
    }).unref();
  }

  /** Holds back what the server sends, until the returned function is called. */
  holdData(): () => void {
    let release: () => void;
    this.#hold = new Promise((resolve) => (release = resolve));
    return () => release();
  }

  /** While offline, the proxy closes every connection. */
  setOffline(isOffline: boolean): void {
    this.#isOffline = isOffline;
    if (isOffline) this.#clients.forEach((client) => client.destroy());
  }

  /** Makes the open connections carry nothing more, without closing them. */
  silenceConnections(): void {
    this.#silentClients = new Set(this.#clients);
    this.#clients.forEach((client) => client.unpipe().resume());
  }

  /** Returns the target URL with the proxy's port. */
  async listen(): Promise<string> {
    await once(this.#server.listen(0, "127.0.0.1"), "listening");
    const url = new URL(this.#target);
    url.port = String((this.#server.address() as AddressInfo).port);
    return url.href;
  }
}

/** Routes the WebSocket connections of later documents in `page` to `relays` through proxies. */
export async function interposeProxies(page: Page, relays: RelayEntry[]): Promise<DelayProxy[]> {
  const proxies = relays.map(({ browser_url }) => new DelayProxy(browser_url));
  const urlByPort: Record<string, string> = {};
  for (const [index, { browser_url }] of relays.entries())
    urlByPort[new URL(browser_url).port] = await proxies[index]!.listen();
  await page.addInitScript(`window.WebSocket = new Proxy(WebSocket, {
    construct: (target, [url, protocol]) =>
      new target(${JSON.stringify(urlByPort)}[new URL(url).port] ?? url, protocol),
  })`);
  return proxies;
}

/** Starts a link to the first relay that carries `bitsPerSecond` while it is limited. */
export async function startSlowLink(
  cluster: Cluster,
  bitsPerSecond: number,
): Promise<{ url: string; setLimited: (isLimited: boolean) => void }> {
  const url = new URL(cluster.relays[0]!.browser_url);
  const script = fileURLToPath(new URL("slow_link.py", import.meta.url));
  const link = cluster.spawnProcess(`python3 -B ${script} ${url.port} ${bitsPerSecond}`);
  url.port = await link.waitForLog(/(?<=port )\d+(?=\s)/);
  return {
    url: url.href,
    setLimited: (isLimited) => link.child.kill(isLimited ? "SIGUSR1" : "SIGUSR2"),
  };
}
