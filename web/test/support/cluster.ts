// Real relay, publisher and encoder processes in a temporary directory.

import { type ChildProcess, execFile, spawn } from "node:child_process";
import { createHash } from "node:crypto";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { copyFile, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import path from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { waitUntil } from "./wait";

const targetDirectory =
  process.env.CARGO_TARGET_DIR ?? fileURLToPath(new URL("../../../target", import.meta.url));
const binaryDirectory = path.resolve(
  process.env.GUST_BINARY_DIRECTORY ?? `${targetDirectory}/debug`,
);
const environment = { ...process.env, PATH: `${binaryDirectory}:${process.env.PATH}` };

export const FRAME_RATE = 30;
/** The top of each frame is a barcode: the frame index in the low bits, then the clip ID. */
export const BARCODE = { bitCount: 16, indexBitCount: 12 };

/** Longer than any test, and within the range of the barcode. */
const DEFAULT_CLIP_SECONDS = 135;
/** Caches encoded clips by ffmpeg command. The processes of one test run share it. */
export const clipDirectory =
  process.env.GUST_CLIP_DIRECTORY ?? mkdtempSync(path.join(tmpdir(), "gust-clips-"));
if (!process.env.GUST_CLIP_DIRECTORY)
  process.on("exit", () => rmSync(clipDirectory, { recursive: true, force: true }));
/** Under a lock, runs the command in its further arguments to create the file `$0`, unless that exists. */
const ENCODE_ONCE_SCRIPT = '[ -e "$0" ] || { "$@" -y "$0.${0##*.}" && mv "$0.${0##*.}" "$0"; }';

export interface RelayEntry {
  pid: number;
  config: string;
  address: string;
  /** Null without a WebSocket listener. */
  browser_url: string;
  webtransport_address: string;
  admin_address: string;
}

export interface ClipOptions {
  clipId?: number;
  size?: [number, number];
  seconds?: number;
  /** Further ffmpeg output options. */
  options?: string;
  file?: string;
}

export interface Broadcast {
  link: string;
  rtmpUrl: string;
  publisher: Publisher;
}

/** A line of `gust publish --events`. Each kind of `event` has only some of the fields. */
export interface PublisherEvent {
  event: string;
  time_ms: number;
  sequence: number;
  length: number;
  last_sequence: number;
}

export class BackgroundProcess {
  readonly child: ChildProcess;
  readonly exited: Promise<unknown>;
  log = "";

  constructor(command: string, cwd: string) {
    const [program, ...argumentList] = command.split(/\s+/);
    this.child = spawn(program!, argumentList, {
      cwd,
      env: environment,
      stdio: ["ignore", "ignore", "pipe"],
    });
    this.child.stderr!.on("data", (data: Buffer) => (this.log += data.toString()));
    this.exited = once(this.child, "exit");
  }

  async waitForLog(pattern: RegExp): Promise<string> {
    return (await waitUntil(`log line ${pattern}`, () => pattern.exec(this.log)))[0];
  }

  async stop(signal: NodeJS.Signals): Promise<void> {
    this.child.kill(signal);
    await this.exited;
  }
}

export class Publisher extends BackgroundProcess {
  static #count = 0;
  readonly #eventsFile: string;

  constructor(options: string, cwd: string) {
    const eventsFile = `publisher-${Publisher.#count++}.jsonl`;
    super(`gust publish --network network.toml --events ${eventsFile} ${options}`.trim(), cwd);
    this.#eventsFile = path.join(cwd, eventsFile);
  }

  async readEvents(name: string): Promise<PublisherEvent[]> {
    const lines = (await readFile(this.#eventsFile, "utf8")).split("\n").slice(0, -1);
    return lines
      .map((line) => JSON.parse(line) as PublisherEvent)
      .filter(({ event }) => event === name);
  }

  /** Returns the events of the published parts that have a payload. */
  async readMediaEvents(): Promise<PublisherEvent[]> {
    return (await this.readEvents("published")).filter(({ length }) => length > 0);
  }

  /** Waits until the first and the last published media are `seconds` apart. */
  async waitForMedia(seconds: number): Promise<void> {
    await waitUntil(`${seconds} s of published media`, async () => {
      const events = await this.readMediaEvents();
      return events[0] && events.at(-1)!.time_ms - events[0].time_ms >= seconds * 1000;
    });
  }

  /** Waits for `seconds`, and until the published media has advanced by as much. */
  async waitForFurtherMedia(seconds: number): Promise<void> {
    const events = await this.readMediaEvents();
    const publishedSeconds = (events.at(-1)!.time_ms - events[0]!.time_ms) / 1000;
    await Promise.all([sleep(seconds * 1000), this.waitForMedia(publishedSeconds + seconds)]);
  }

  /** Waits until the publisher has read all input of `count` encoders. */
  async waitForDisconnects(count = 1): Promise<void> {
    await this.waitForLog(new RegExp(`(encoder disconnected[^]*){${count}}`));
  }

  /** Waits until the encoder has left, and the relays have the show's record and all its media. */
  async waitUntilSaved(): Promise<void> {
    await this.waitForDisconnects();
    await this.waitForLog(/Registered/);
    await waitUntil("a saved segment after the last media", async () => {
      const lastSaved = (await this.readEvents("saved")).at(-1);
      return lastSaved && lastSaved.sequence > (await this.readMediaEvents()).at(-1)!.sequence;
    });
  }
}

export class Cluster {
  readonly directory = mkdtempSync(path.join(tmpdir(), "gust-web-"));
  relays: RelayEntry[] = [];
  readonly #processes: BackgroundProcess[] = [];
  /** The PID of each may belong to another process by now. */
  readonly #killedRelays = new Set<RelayEntry>();

  /** `options` are further ones of `gust cluster up`. */
  async start(options = ""): Promise<void> {
    this.spawnProcess(`gust cluster up --relays 5 --domains 5 --directory . ${options}`);
    const manifest = path.join(this.directory, "cluster.json");
    await waitUntil("cluster.json", () => existsSync(manifest));
    this.relays = (JSON.parse(readFileSync(manifest, "utf8")) as { relays: RelayEntry[] }).relays;
  }

  /** Replaces the relays, before any client has started, by ones with other `options`. */
  async restart(options: string): Promise<void> {
    await this.#processes.pop()!.stop("SIGTERM");
    rmSync(path.join(this.directory, "cluster.json"));
    await this.start(options);
  }

  /** Returns the value of the relay's metric `gust_NAME`. */
  async readMetric({ admin_address }: RelayEntry, name: string): Promise<number> {
    const text = await (await fetch(`http://${admin_address}/metrics`)).text();
    return Number(new RegExp(`^gust_${name} (.*)$`, "m").exec(text)![1]);
  }

  async stop(): Promise<void> {
    const [supervisor, ...clients] = this.#processes;
    await Promise.all([
      supervisor?.stop("SIGTERM"),
      ...clients.map((client) => client.stop("SIGKILL")),
    ]);
    await rm(this.directory, { recursive: true, force: true });
  }

  /** Starts `command`, which is split at white space. */
  spawnProcess(command: string): BackgroundProcess {
    const background = new BackgroundProcess(command.trim(), this.directory);
    this.#processes.push(background);
    return background;
  }

  /** Runs `command` to completion. Rejects unless it exits with 0. */
  async runCommand(command: string): Promise<string> {
    const [program, ...argumentList] = command.trim().split(/\s+/);
    const options = { cwd: this.directory, env: environment };
    return (await promisify(execFile)(program!, argumentList, options)).stdout.trim();
  }

  /** Replaces a relay's process with `command`, which runs its configuration file as it is now. */
  async restartRelay(relay: RelayEntry, command = "gust relay run"): Promise<void> {
    await this.killRelay(relay);
    relay.pid = this.spawnProcess(`${command} --config ${relay.config}`).child.pid!;
    this.#killedRelays.delete(relay);
  }

  /** Adds `settings` to the table `[table]` of every relay's configuration, and restarts the relay. */
  async configureRelays(table: string, getSettings: (relay: RelayEntry) => string): Promise<void> {
    for (const relay of this.relays) {
      const config = path.resolve(this.directory, relay.config);
      const header = `\n[${table}]\n`;
      const text = readFileSync(config, "utf8");
      writeFileSync(config, text.replace(header, `${header}${getSettings(relay)}\n`));
      await this.restartRelay(relay);
    }
  }

  /** Kills a relay, and waits until it is reaped, and so has released its ports and its store's lock. */
  async killRelay(relay: RelayEntry): Promise<void> {
    if (this.#killedRelays.has(relay)) return;
    this.#killedRelays.add(relay);
    process.kill(relay.pid, "SIGKILL");
    await waitUntil("relay exit", () => !existsSync(`/proc/${relay.pid}`));
  }

  async generateIdentity(file = "identity.key"): Promise<string> {
    return this.runCommand(`gust key generate --output ${file}`);
  }

  /** Starts a publisher and waits until it is live, so that no input waits for its start. */
  async startPublisher(options?: string): Promise<Broadcast> {
    const broadcast = await this.spawnPublisher(options);
    await broadcast.publisher.waitForLog(/Live from/);
    return broadcast;
  }

  /** Starts a publisher and waits until it accepts an encoder. */
  async spawnPublisher(options = "--identity identity.key"): Promise<Broadcast> {
    const publisher = new Publisher(
      `--state-directory state --rtmp 127.0.0.1:0 --stream-key test ${options}`,
      this.directory,
    );
    this.#processes.push(publisher);
    const rtmpUrl = `${await publisher.waitForLog(/rtmp:\S+\/live/)}/test`;
    return { publisher, rtmpUrl, link: await publisher.waitForLog(/gust:\/\/\S+(?=\s)/) };
  }

  /** Encodes H.264 with B-frames and 2 s keyframes, and AAC. Returns the name of the FLV file. */
  async encodeClip({
    clipId = 1,
    size = [160, 90],
    seconds = DEFAULT_CLIP_SECONDS,
    options = "",
    file = `clip-${clipId}.flv`,
  }: ClipOptions = {}): Promise<string> {
    const [width, height] = size;
    const bit = `mod(floor((N+${clipId << BARCODE.indexBitCount})/pow(2,X)),2)`;
    // The thread count is fixed, since the output of x264 depends on it.
    const command = `nice ffmpeg -v error -f lavfi -i ${[
      `nullsrc=s=${BARCODE.bitCount}x2:r=${FRAME_RATE}:d=${seconds},format=gray,geq='255*${bit}',`,
      `scale=${width}:16:flags=neighbor[barcode];`,
      `testsrc2=s=${width}x${height}:r=${FRAME_RATE}:d=${seconds}[picture];[picture][barcode]overlay`,
    ].join("")} -f lavfi -i sine=r=48000:d=${seconds} -t ${seconds} -pix_fmt yuv420p -c:v libx264
      -threads 2 -preset veryfast -bf 2 -g 60 -sc_threshold 0 -c:a aac -aac_coder fast ${options}`;
    const hash = createHash("sha256").update(command).digest("hex");
    const cachedPath = path.join(clipDirectory, hash + path.extname(file));
    const script = ["sh", "-c", ENCODE_ONCE_SCRIPT, cachedPath, ...command.trim().split(/\s+/)];
    await promisify(execFile)("flock", [`${cachedPath}.lock`, ...script], { cwd: this.directory });
    await copyFile(cachedPath, path.join(this.directory, file));
    return file;
  }

  startEncoder(clipFile: string, rtmpUrl: string): BackgroundProcess {
    return this.spawnProcess(
      `ffmpeg -v error -re -i ${clipFile} -c copy -tcp_nodelay 1 -f flv ${rtmpUrl}`,
    );
  }

  /** Creates `identity.key` and streams a clip on its channel. Returns once media is published. */
  async startBroadcast(clip?: ClipOptions): Promise<Broadcast & { encoder: BackgroundProcess }> {
    await this.generateIdentity();
    const [broadcast, clipFile] = await Promise.all([this.startPublisher(), this.encodeClip(clip)]);
    const encoder = this.startEncoder(clipFile, broadcast.rtmpUrl);
    await broadcast.publisher.waitForMedia(0);
    return { ...broadcast, encoder };
  }

  /** Returns the URL of `gust watch --web`. */
  async servePlayer(link: string, options = ""): Promise<string> {
    return this.spawnProcess(`gust watch ${link} --web ${options}`).waitForLog(/http:\S+(?=\s)/);
  }

  formatLogs(): string {
    return this.#processes
      .map(({ child, log }) => `$ ${child.spawnargs.join(" ")}\n${log}`)
      .join("");
  }
}
