import { once } from "node:events";
import { type AddressInfo, connect, createServer, type Server } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";

/** A loopback TCP proxy that delays what the server sends. It ends with its connections. */
export class DelayProxy {
  getDelayMs = () => 0;
  handleClientData: ((data: Buffer) => void) | undefined;
  readonly #target: URL;
  readonly #server: Server;

  constructor(targetUrl: string) {
    this.#target = new URL(targetUrl);
    this.#server = createServer({ noDelay: true }, (client) => {
      const server = connect({
        host: this.#target.hostname,
        port: Number(this.#target.port),
        noDelay: true,
      });
      let delivery: Promise<unknown> = Promise.resolve();
      client.on("data", (data: Buffer) => this.handleClientData?.(data)).pipe(server);
      server.on("data", (data) => {
        delivery = Promise.all([delivery, sleep(this.getDelayMs())]).then(() => client.write(data));
      });
      for (const event of ["error", "close"]) {
        client.on(event, () => server.destroy());
        server.on(event, () => client.destroy());
      }
    }).unref();
  }

  /** Returns the target URL with the proxy's port. */
  async listen(): Promise<string> {
    await once(this.#server.listen(0, "127.0.0.1"), "listening");
    const url = new URL(this.#target);
    url.port = String((this.#server.address() as AddressInfo).port);
    return url.href;
  }
}
