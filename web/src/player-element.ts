import { Player, type PlayerStatus } from "./player";
import { downloadSeedLists } from "./seeds";
import { loadVerifier, type SessionTarget } from "./session";
import { View } from "./view";

/** Resolution of the viewer's timers and of playback steering. */
const UPDATE_INTERVAL_MS = 40;

/**
 * `<gust-player src="gust://...">` verifies and plays a channel. With `only-relay="wss://..."` it
 * contacts no other relay. It reflects `status.state` in its `state` attribute, and dispatches
 * `statechange` and `raid` events.
 */
export class GustPlayerElement extends HTMLElement {
  static readonly observedAttributes = ["src", "only-relay"];

  readonly #view = new View(this, {
    togglePause: () => this.#player?.togglePause(),
    seekTo: (sequence) => this.#player?.seekTo(sequence),
  });
  #player: Player | undefined;
  #status: PlayerStatus = { state: "starting" };
  /** Cancels the loading, the timer and the listeners of the current player. */
  #lifetime = new AbortController();

  get status(): Readonly<PlayerStatus> {
    return this.#status;
  }

  /** The share link of the channel that is playing. It differs from `src` after a raid. */
  get currentSrc(): string {
    return this.#player?.link ?? "";
  }

  connectedCallback(): void {
    void this.#restartPlayer();
  }

  disconnectedCallback(): void {
    this.#stopPlayer();
  }

  attributeChangedCallback(): void {
    void this.#restartPlayer();
  }

  async #restartPlayer(): Promise<void> {
    this.#stopPlayer();
    const link = this.getAttribute("src");
    if (!link || !this.isConnected) return;
    const { signal } = (this.#lifetime = new AbortController());
    this.#setStatus({ state: "starting" });
    try {
      const onlyRelay = this.getAttribute("only-relay");
      const [seedLists] = await Promise.all([
        onlyRelay ? [] : downloadSeedLists(link),
        loadVerifier(),
      ]);
      if (!signal.aborted) this.#startPlayer({ link, onlyRelay, seedLists }, signal);
    } catch (error) {
      if (!signal.aborted) this.#handleFailure(error);
    }
  }

  #startPlayer(target: SessionTarget, signal: AbortSignal): void {
    const player = new Player(this.#view.video, target, {
      handleNotice: (text) => this.#view.showNotice(text),
      handleRaid: () => this.dispatchEvent(new Event("raid")),
    });
    this.#player = player;
    const updateStatus = () => {
      try {
        this.#setStatus(player.updateStatus());
      } catch (error) {
        this.#handleFailure(error);
      }
    };
    const timer = setInterval(updateStatus, UPDATE_INTERVAL_MS);
    signal.addEventListener("abort", () => clearInterval(timer));
    // A tab that was hidden must not be painted with the state that it had before.
    document.addEventListener("visibilitychange", updateStatus, { signal });
    updateStatus();
  }

  /** A failed verifier must not leave its last state on display. */
  #handleFailure(error: unknown): void {
    this.#stopPlayer();
    this.#setStatus({
      state: "error",
      warning: error instanceof Error ? error.message : String(error),
    });
  }

  #stopPlayer(): void {
    this.#lifetime.abort();
    this.#player?.close();
    this.#player = undefined;
  }

  #setStatus(status: PlayerStatus): void {
    const hasChanged = status.state !== this.#status.state;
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
