import { ChannelPlayer } from "./channel-player";
import { FilePlayer } from "./file-player";
import { verifyInWorker } from "./file-verifier";
import { isRecordingUrl, openRecording } from "./recording-download";
import { RecordingPlayer } from "./recording-player";
import { downloadSeedLists } from "./seeds";
import { loadVerifier, normalizeLink } from "./session";
import { type Player, PlayerError, type PlayerStatus } from "./status";
import { View } from "./view";

/** Resolution of the viewer's timers and of playback steering. */
const UPDATE_INTERVAL_MS = 40;

/**
 * `<gust-player src="gust://...">` verifies and plays a channel, or the recording at a URL. With `only-relay="wss://..."` it
 * contacts no other relay. It reflects `status.state` in its `state` attribute, and dispatches
 * `statechange` and `raid` events.
 */
export class GustPlayerElement extends HTMLElement {
  static readonly observedAttributes = ["src", "only-relay", "muted"];

  readonly #view = new View(this, {
    setPaused: (isPaused) => (isPaused ? this.pause() : this.play()),
    seekTo: (seconds) => this.seekTo(seconds),
    replay: () => this.#control((player) => player.replay()),
    reload: () => this.load(),
    answerRaid: (isAccepted) => this.#channelPlayer?.answerRaid(isAccepted),
    selectRendition: (name) => this.selectRendition(name),
    requireVideoElement: (isNeeded) =>
      this.#control(() => this.#channelPlayer?.requireVideoElement(isNeeded)),
  });
  #player: Player | undefined;
  /** The file that replaces `src`. */
  #file: Blob | undefined;
  #status: PlayerStatus = { state: "idle" };
  /** Cancels the loading, the timer and the listeners of the current player. */
  #lifetime = new AbortController();

  get status(): Readonly<PlayerStatus> {
    return this.#status;
  }

  get src(): string {
    return this.getAttribute("src") ?? "";
  }

  set src(link: string) {
    this.setAttribute("src", link);
  }

  /** The share link of the channel that is playing. It differs from `src` after a raid. */
  get currentSrc(): string {
    return this.#channelPlayer?.link ?? "";
  }

  get muted(): boolean {
    return this.#view.video.muted;
  }

  set muted(muted: boolean) {
    this.#view.video.muted = muted;
  }

  get volume(): number {
    return this.#view.video.volume;
  }

  set volume(volume: number) {
    this.#view.video.volume = volume;
  }

  get #channelPlayer(): ChannelPlayer | undefined {
    return this.#player instanceof ChannelPlayer ? this.#player : undefined;
  }

  play(): void {
    this.#control((player) => player.setPaused(false));
  }

  pause(): void {
    this.#control((player) => player.setPaused(true));
  }

  /** Moves to `seconds` on `status.timeline`, or to the live edge. */
  seekTo(seconds?: number): void {
    this.#control((player) => player.seekTo(seconds));
  }

  /** Selects one of `status.renditions`, or `auto`. */
  selectRendition(name: string): void {
    this.#control(() => this.#channelPlayer?.selectRendition(name));
  }

  /** Starts `src`, or the opened file, again. */
  load(): void {
    const link = this.src;
    if (this.#file && this.isConnected) void this.openFile(this.#file);
    else if (isRecordingUrl(link) && this.isConnected)
      void this.#startPlayer((signal) => this.#loadRecording(link.trim(), signal));
    else if (link && this.isConnected) void this.#startPlayer(() => this.#loadChannel(link));
    else this.#stopPlayer({ state: "idle" });
  }

  /** Verifies and plays a recording or an exported clip, until `src` is set. */
  openFile(file: Blob): Promise<void> {
    this.#file = file;
    return this.#startPlayer((signal) => this.#loadFile(file, signal));
  }

  connectedCallback(): void {
    // A property that was set before this element was defined hides its accessor.
    for (const name of ["src", "muted", "volume"] as const) {
      const descriptor = Object.getOwnPropertyDescriptor(this, name);
      if (descriptor && Reflect.deleteProperty(this, name))
        Reflect.set(this, name, descriptor.value);
    }
    this.load();
  }

  disconnectedCallback(): void {
    this.load();
  }

  attributeChangedCallback(name: string, _previous: string | null, value: string | null): void {
    if (name === "muted") return void (this.muted = value !== null);
    if (name === "src") this.#file = undefined;
    this.load();
  }

  async #loadFile(file: Blob, signal: AbortSignal): Promise<() => Player> {
    const movie = await verifyInWorker(file, signal);
    return () => new FilePlayer(this.#view.video, movie, (text) => this.#view.showNotice(text));
  }

  async #loadRecording(url: string, signal: AbortSignal): Promise<() => Player> {
    const source = await openRecording(url, signal);
    if (source instanceof Blob) return this.#loadFile(source, signal);
    return () => new RecordingPlayer(this.#view, source, (text) => this.#view.showNotice(text));
  }

  async #loadChannel(text: string): Promise<() => Player> {
    const onlyRelay = this.getAttribute("only-relay");
    const normalized = loadVerifier().then(() => normalizeLink(text));
    // The seeds of a plain link download together with the verifier.
    const seedLink = text.startsWith("gust://") ? Promise.resolve(text) : normalized;
    const [link, seedLists] = await Promise.all([
      normalized,
      onlyRelay ? [] : seedLink.then(downloadSeedLists),
    ]);
    return () =>
      new ChannelPlayer(
        this.#view,
        { link, onlyRelay, seedLists },
        {
          handleNotice: (notice) => this.#view.showNotice(notice),
          handleRaid: () => this.dispatchEvent(new Event("raid")),
        },
      );
  }

  /** `loadPlayer` resolves to a constructor, which runs unless the source has changed meanwhile. */
  async #startPlayer(loadPlayer: (signal: AbortSignal) => Promise<() => Player>): Promise<void> {
    this.#stopPlayer({ state: "starting" });
    const { signal } = (this.#lifetime = new AbortController());
    try {
      const createPlayer = await loadPlayer(signal);
      if (signal.aborted) return;
      this.#player = createPlayer();
    } catch (error) {
      if (!signal.aborted) this.#handleFailure(error);
      return;
    }
    const updateStatus = () => this.#control();
    const timer = setInterval(updateStatus, UPDATE_INTERVAL_MS);
    signal.addEventListener("abort", () => clearInterval(timer));
    // A tab that was hidden must not be painted with the state that it had before.
    document.addEventListener("visibilitychange", updateStatus, { signal });
    updateStatus();
  }

  /** Applies `action` to the player, and shows its status. */
  #control(action?: (player: Player) => void): void {
    try {
      if (!this.#player) return;
      action?.(this.#player);
      this.#setStatus(this.#player.updateStatus());
    } catch (error) {
      this.#handleFailure(error);
    }
  }

  /** A failed verifier must not leave its last state on display. */
  #handleFailure(error: unknown): void {
    this.#stopPlayer({
      state: "error",
      reason: error instanceof PlayerError ? error.reason : undefined,
      warning: error instanceof Error ? error.message : String(error),
    });
  }

  #stopPlayer(status: PlayerStatus): void {
    this.#lifetime.abort();
    this.#player?.close();
    this.#player = undefined;
    this.#setStatus(status);
  }

  #setStatus(status: PlayerStatus): void {
    const hasChanged = status.state !== this.#status.state || status.reason !== this.#status.reason;
    this.#status = status;
    this.#view.renderStatus(status);
    if (hasChanged) this.dispatchEvent(new Event("statechange"));
  }
}

declare global {
  interface HTMLElementTagNameMap {
    "gust-player": GustPlayerElement;
  }
}

customElements.define("gust-player", GustPlayerElement);
