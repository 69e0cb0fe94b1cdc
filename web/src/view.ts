import type { PlayerState, PlayerStatus } from "./player";
import styles from "./player.css";
import template from "./player.html";

const NOTICE_DURATION_MS = 5000;
const REWIND_STEP_SECONDS = 10;
/** A position this close to the end of the timeline means live. */
const LIVE_MARGIN_SECONDS = 3;
/** The delay changes with every frame, which would be unreadable. */
const DELAY_REFRESH_INTERVAL_MS = 1000;

/** A state with a `detail` covers the picture. */
const STATE_TEXTS: Record<PlayerState, { label: string; detail?: string }> = {
  starting: { label: "Starting" },
  live: { label: "Verified live" },
  rewind: { label: "Verified replay" },
  paused: { label: "Paused", detail: "Press play to watch." },
  stalled: {
    label: "Stalled",
    detail:
      "No provably live video is arriving. The streamer may be offline. Playback resumes automatically.",
  },
  ended: { label: "Ended", detail: "The streamer ended this broadcast." },
  revoked: {
    label: "Key revoked",
    detail: "The streamer revoked the key that signed this video. Playback resumes with a new key.",
  },
  compromised: {
    label: "Compromised",
    detail:
      "Two conflicting streams were signed with this channel's keys. Nothing plays until the streamer revokes them.",
  },
  error: { label: "Cannot play", detail: "" },
};

export interface ViewListener {
  togglePause(): void;
  /** Seeks to `sequence`, or to the live edge. */
  seekTo(sequence?: number): void;
}

/** The shadow DOM of `<gust-player>`. Text from links and relays is set only as `textContent`. */
export class View {
  readonly video: HTMLVideoElement;
  readonly #host: HTMLElement;
  readonly #root: ShadowRoot;
  readonly #timeline: HTMLInputElement;
  #status: PlayerStatus | undefined;
  #isScrubbing = false;
  #delayRenderedAtMs = 0;
  #noticeTimer: number | undefined;

  constructor(host: HTMLElement, listener: ViewListener) {
    this.#host = host;
    this.#root = host.attachShadow({ mode: "open" });
    this.#root.innerHTML = template;
    const styleSheet = new CSSStyleSheet();
    styleSheet.replaceSync(styles);
    this.#root.adoptedStyleSheets = [styleSheet];
    this.video = this.#getElement("video");
    this.#timeline = this.#getElement("timeline");
    this.#bindControls(listener);
  }

  renderStatus(status: PlayerStatus): void {
    const previous = this.#status;
    this.#status = status;
    const { state, gapCount = 0 } = status;
    if (state !== previous?.state) this.#host.setAttribute("state", state);
    if (status.channel !== previous?.channel) this.#renderIdentity(status.channel ?? "");
    if (status.proof !== previous?.proof) this.#renderProof(status.proof);
    this.#setText("label", STATE_TEXTS[state].label);
    this.#setText("gaps", gapCount === 0 ? "" : gapCount === 1 ? "1 gap" : `${gapCount} gaps`);
    this.#renderOverlay(status);
    this.#renderControls(status);
    if (
      state !== previous?.state ||
      performance.now() - this.#delayRenderedAtMs > DELAY_REFRESH_INTERVAL_MS
    ) {
      this.#delayRenderedAtMs = performance.now();
      this.#setText("delay", formatDelay(status));
    }
  }

  showNotice(text: string): void {
    this.#setText("notice", text);
    clearTimeout(this.#noticeTimer);
    this.#noticeTimer = window.setTimeout(() => this.#setText("notice", ""), NOTICE_DURATION_MS);
  }

  #bindControls(listener: ViewListener): void {
    const timeline = this.#timeline;
    const volume = this.#getElement<HTMLInputElement>("volume");
    this.#getElement("pause").onclick = () => listener.togglePause();
    this.#getElement("overlay").onclick = () => {
      if (this.#status?.state === "paused") listener.togglePause();
    };
    this.#getElement("live").onclick = () => listener.seekTo();
    this.#getElement("rewind").onclick = () =>
      listener.seekTo(Math.max(timeline.valueAsNumber - REWIND_STEP_SECONDS, Number(timeline.min)));
    timeline.oninput = () => (this.#isScrubbing = true);
    timeline.onblur = () => (this.#isScrubbing = false);
    timeline.onchange = () => {
      this.#isScrubbing = false;
      const isLive = timeline.valueAsNumber > Number(timeline.max) - LIVE_MARGIN_SECONDS;
      listener.seekTo(isLive ? undefined : timeline.valueAsNumber);
    };
    this.#getElement("mute").onclick = () => (this.video.muted = !this.video.muted);
    volume.oninput = () =>
      Object.assign(this.video, { volume: volume.valueAsNumber, muted: false });
    // An iPhone offers full screen only for a bare video, which would hide the verification state.
    this.#getElement("fullscreen").hidden = !document.fullscreenEnabled;
    this.#getElement("fullscreen").onclick = () =>
      document.fullscreenElement ? document.exitFullscreen() : this.#host.requestFullscreen();
  }

  #renderOverlay({ state, warning, hasMedia, isAudioOnly, proof }: PlayerStatus): void {
    const { label, detail } = STATE_TEXTS[state];
    const isPlaying = detail === undefined && hasMedia === true;
    this.#getElement("overlay").hidden = isPlaying && !isAudioOnly;
    this.#setText("overlay-title", isPlaying ? "Audio only" : label);
    const isUnexplained = state === "starting" || state === "stalled" || state === "error";
    const text = warning && isUnexplained ? formatSentence(warning) : detail;
    this.#setText("overlay-detail", isPlaying ? "" : (text ?? "Waiting for verified video."));
    this.#getElement("proof").hidden = state !== "compromised" || !proof;
  }

  #renderControls({ state, timeline, isRewound }: PlayerStatus): void {
    this.#getElement("pause").ariaPressed = String(state === "paused");
    this.#getElement("mute").ariaPressed = String(this.video.muted);
    this.#getElement("live").hidden = !isRewound;
    this.#getElement<HTMLButtonElement>("rewind").disabled = this.#timeline.disabled = !timeline;
    if (timeline && !this.#isScrubbing) {
      Object.assign(this.#timeline, {
        min: timeline.first,
        max: timeline.last,
        value: timeline.current,
      });
    }
  }

  /** The identicon helps to notice a change of channel. Only the full ID identifies a streamer. */
  #renderIdentity(channel: string): void {
    this.#setText("channel", channel);
    const context = this.#getElement<HTMLCanvasElement>("identicon").getContext("2d")!;
    const readCode = (index: number) => channel.charCodeAt(channel.length - 1 - index);
    context.clearRect(0, 0, 5, 5);
    context.fillStyle = `hsl(${readCode(15) * readCode(16)} 75% 68%)`;
    for (let index = 0; index < 15; index++) {
      if (readCode(index) % 2 !== 1) continue;
      const [column, row] = [index % 3, Math.floor(index / 3)];
      context.fillRect(column, row, 1, 1);
      context.fillRect(4 - column, row, 1, 1);
    }
  }

  #renderProof(proof: Blob | undefined): void {
    const anchor = this.#getElement<HTMLAnchorElement>("proof");
    URL.revokeObjectURL(anchor.href);
    anchor.href = proof ? URL.createObjectURL(proof) : "";
  }

  /** Leaves unchanged text alone, which keeps selections and avoids screen reader repeats. */
  #setText(id: string, text: string): void {
    const element = this.#getElement(id);
    if (element.textContent !== text) element.textContent = text;
    element.hidden = text === "";
  }

  #getElement<Type extends HTMLElement>(id: string): Type {
    return this.#root.getElementById(id) as Type;
  }
}

function formatDelay({ state, delayMs }: PlayerStatus): string {
  if (delayMs === undefined) return "";
  if (state === "live") return `${(delayMs / 1000).toFixed(1)} s delay`;
  if (state !== "rewind") return "";
  const seconds = Math.round(delayMs / 1000);
  return `${Math.floor(seconds / 60)}:${String(seconds % 60).padStart(2, "0")} behind`;
}

function formatSentence(text: string): string {
  return `${text.charAt(0).toUpperCase()}${text.slice(1)}.`;
}
