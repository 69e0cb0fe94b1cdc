import { ChannelPlayer } from "./channel-player";
import { retryDownload, TransientError, waitBeforeRetry } from "./download";
import { FilePlayer } from "./file-player";
import { verifyInWorker } from "./file-verifier";
import { findRecordingUrl } from "./links";
import { openRecording } from "./recording-download";
import { RecordingPlayer } from "./recording-player";
import { downloadSeedLists, type SeedLists } from "./seeds";
import { loadVerifier, normalizeLink } from "./session";
import { type Player, PlayerError, type PlayerStatus, type Progress } from "./status";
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
    const recordingUrl = link && findRecordingUrl(link);
    if (this.#file && this.isConnected) void this.openFile(this.#file);
    else if (recordingUrl && this.isConnected)
      void this.#startPlayer((signal) => this.#loadRecording(recordingUrl, signal));
    else if (link && this.isConnected)
      void this.#startPlayer((signal) => this.#loadChannel(link, signal));
    else this.#stopPlayer({ state: "idle" });
  }

  /** Verifies and plays a recording or an exported clip, until `src` is set. */
  openFile(file: Blob): Promise<void> {
    this.#file = file;
    return this.#startPlayer((signal) => this.#loadFile(file, signal));
  }

  /** Applies the shortcut of a key that was pressed elsewhere on the page, unless a field or a player took it. */
  handlePageKey(event: KeyboardEvent): void {
    const isTaken = (event.target as Element).closest("gust-player, input, select, textarea");
    if (!isTaken && this.#status.state !== "idle") this.#view.handleKey(event);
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
    const movie = await verifyInWorker(file, signal, (progress) =>
      this.#showProgress(progress, signal),
    );
    return () => new FilePlayer(this.#view.video, movie, (text) => this.#view.showNotice(text));
  }

  async #loadRecording(url: string, signal: AbortSignal): Promise<() => Player> {
    const source = await retryDownload(
      () => openRecording(url, signal, (progress) => this.#showProgress(progress, signal)),
      signal,
      (error) => {
        if (!(error instanceof TransientError)) throw error;
        this.#setStatus({ state: "stalled", reason: error.reason, warning: error.message });
      },
    );
    if (source instanceof Blob) return this.#loadFile(source, signal);
    return () => new RecordingPlayer(this.#view, source, (text) => this.#view.showNotice(text));
  }

  #showProgress(progress: Progress, signal: AbortSignal): void {
    if (!signal.aborted) this.#setStatus({ state: "starting", progress });
  }

  async #loadChannel(
    text: string,
    signal: AbortSignal,
    knownSeeds?: SeedLists,
  ): Promise<() => Player> {
    const onlyRelay = this.getAttribute("only-relay");
    const normalized = loadVerifier().then(() => normalizeLink(text));
    // The seeds of a plain link download together with the verifier.
    const seedLink = text.startsWith("gust://") ? Promise.resolve(text) : normalized;
    const [link, seeds] = await Promise.all([
      normalized,
      knownSeeds ??
        (onlyRelay ? { texts: [], isComplete: true } : seedLink.then(downloadSeedLists)),
    ]);
    if (!seeds.isComplete) void this.#retrySeedLists(link, seeds, signal);
    return () =>
      new ChannelPlayer(
        this.#view,
        { link, onlyRelay, seeds },
        {
          handleNotice: (notice) => this.#view.showNotice(notice),
          handleRaid: () => this.dispatchEvent(new Event("raid")),
        },
      );
  }

  /** Until the player of `signal` has reached a relay, starts it again whenever a further list arrives. */
  async #retrySeedLists(link: string, known: SeedLists, signal: AbortSignal): Promise<void> {
    const isUnreachable = () => this.#status.reason === "unreachable";
    const isNeeded = () =>
      this.#lifetime.signal === signal &&
      !this.#status.timeline &&
      (this.#status.state === "starting" || this.#status.state === "stalled");
    for (let retryCount = 0; isNeeded(); retryCount++) {
      await waitBeforeRetry(retryCount);
      if (!isNeeded() || !isUnreachable()) continue;
      const seeds = await downloadSeedLists(link, true);
      const isBetter = seeds.isComplete || seeds.texts.length > known.texts.length;
      if (isBetter && isNeeded() && isUnreachable())
        return this.#startPlayer((signal) => this.#loadChannel(link, signal, seeds));
    }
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
    const reason = error instanceof PlayerError ? error.reason : undefined;
    this.#stopPlayer({
      state: reason === "unreachable" ? "stalled" : "error",
      reason,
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
