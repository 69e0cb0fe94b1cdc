import { once } from "node:events";
import { type AddressInfo, connect, createServer, type Server, type Socket } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import type { Page } from "playwright-core";
import type { RelayEntry } from "./cluster";

/** A bottleneck that several proxies can share. Its connections take turns, a packet at a time. */
export class SharedLink {
  bitsPerSecond = Infinity;
  #idleAtMs = 0;

  async transmit(data: Buffer, socket: Socket): Promise<void> {
    const packetSize = Math.max(this.bitsPerSecond / 8 / 200, 1500);
    // The packets keep this schedule, so that the rate holds although timers fire late.
    this.#idleAtMs = Math.max(this.#idleAtMs, performance.now() - 10);
    for (let offset = 0; offset < data.length && !socket.destroyed; offset += packetSize) {
      const packet = data.subarray(offset, offset + packetSize);
      this.#idleAtMs += (packet.length * 8000) / this.bitsPerSecond;
      if (this.#idleAtMs > performance.now()) await sleep(this.#idleAtMs - performance.now());
      socket.write(packet);
    }
  }
}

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

  constructor(
    targetUrl: string,
    readonly link = new SharedLink(),
  ) {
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
          link.transmit(data, client),
        );
        // A slow link pushes back on the server.
        if (link.bitsPerSecond === Infinity) return;
        server.pause();
        void delivery.then(() => server.resume());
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
