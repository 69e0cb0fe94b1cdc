// Drives WebKitGTK, which Playwright cannot, through the few WebDriver commands that its tests need.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { type AddressInfo, createServer } from "node:net";
import { waitUntil } from "./wait";

const ELEMENT_KEY = "element-6066-11e4-a52e-4f735466cecf";

export class WebKitPage {
  private constructor(
    readonly sessionUrl: string,
    readonly stopDriver: () => void,
  ) {}

  /** Needs a display, such as that of `xvfb-run`. */
  static async launch(): Promise<WebKitPage> {
    const server = createServer();
    await once(server.listen(0, "127.0.0.1"), "listening");
    const { port } = server.address() as AddressInfo;
    await once(server.close(), "close");
    const driver = spawn("WebKitWebDriver", [`--port=${port}`], { stdio: "ignore" });
    const url = `http://127.0.0.1:${port}`;
    try {
      await waitUntil("WebKitWebDriver", () => fetch(`${url}/status`).catch(() => undefined));
      const capabilities = { alwaysMatch: { acceptInsecureCerts: true } };
      const session = await sendCommand<{ sessionId: string }>(`${url}/session`, { capabilities });
      return new WebKitPage(`${url}/session/${session.sessionId}`, () => driver.kill());
    } catch (error) {
      driver.kill();
      throw error;
    }
  }

  async openUrl(url: string): Promise<void> {
    await sendCommand(`${this.sessionUrl}/url`, { url });
  }

  /** Runs the body of a function in the page. */
  runScript<Value>(script: string): Promise<Value> {
    return sendCommand(`${this.sessionUrl}/execute/sync`, { script, args: [] });
  }

  /** Clicks the element `id` in the player's shadow root, as a user does. */
  async clickControl(id: string): Promise<void> {
    const element = await this.runScript<Record<string, string>>(
      `return document.querySelector("gust-player").shadowRoot.getElementById("${id}")`,
    );
    await sendCommand(`${this.sessionUrl}/element/${element[ELEMENT_KEY]}/click`, {});
  }

  async close(): Promise<void> {
    await fetch(this.sessionUrl, { method: "DELETE" }).finally(this.stopDriver);
  }
}

async function sendCommand<Value>(url: string, body: object): Promise<Value> {
  const response = await fetch(url, { method: "POST", body: JSON.stringify(body) });
  const { value } = (await response.json()) as { value: Value };
  if (!response.ok) throw new Error(`${url}: ${JSON.stringify(value)}`);
  return value;
}
