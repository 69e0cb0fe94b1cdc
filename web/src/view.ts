import { toggleFullscreen } from "./fullscreen";
import { type MediaActions, updateMediaSession } from "./media-session";
import { togglePictureInPicture } from "./picture-in-picture";
import { loadPreference, savePreference } from "./preferences";
import styles from "./player.css";
import template from "./player.html";
import type { Surface } from "./playback/renderer";
import { Sound } from "./sound";
import type { PlayerStatus } from "./status";
import {
  describeDelay,
  describeProgress,
  describeRendition,
  describeShow,
  describeStatus,
  formatDuration,
} from "./texts";

const NOTICE_DURATION_MS = 5000;
const SEEK_STEP_SECONDS = 10;
/** The delay changes with every frame, which would be unreadable, so it falls only this often. */
const DELAY_REFRESH_INTERVAL_MS = 1000;
/** Covers the time for which a frame ages until the next status. */
const DELAY_MARGIN_MS = 50;
/** In a lower element with no room beside its picture, the controls lie over it. */
const COMPACT_HEIGHT_PX = 320;
/** In full screen and in a compact element, the controls hide after this long without input. */
const INACTIVITY_TIMEOUT_MS = 3000;

export interface ViewListener {
  setPaused(isPaused: boolean): void;
  /** Seeks to `seconds` on the timeline, or to its end. */
  seekTo(seconds?: number): void;
  replay(): void;
  reload(): void;
  answerRaid(isAccepted: boolean): void;
  selectRendition(name: string): void;
  requireVideoElement(isNeeded: boolean): void;
}

/** The shadow DOM of `<gust-player>`. Text from links and relays is set only as `textContent`. */
export class View implements Surface {
  readonly video: HTMLVideoElement;
  readonly canvas: HTMLCanvasElement;
  readonly sound: Sound;
  readonly #host: HTMLElement;
  readonly #root: ShadowRoot;
  readonly #listener: ViewListener;
  readonly #slider: HTMLInputElement;
  #status: PlayerStatus = { state: "idle" };
  readonly #mediaActions: MediaActions = {
    play: () => this.#listener.setPaused(false),
    pause: () => this.#listener.setPaused(true),
    seekbackward: () => this.#seekBy(-SEEK_STEP_SECONDS),
    seekforward: () => this.#seekBy(SEEK_STEP_SECONDS),
  };
  #isAudible = false;
  #showsCaptions = loadPreference("captions") === true;
  /** The current touch began while the controls were hidden. */
  #isRevealingControls = false;
  /** The first click of what may become a double click has paused or resumed. */
  #hasTapToggled = false;
  #isScrubbing = false;
  #renderedDelay = { delayMs: 0, timeMs: -Infinity };
  #lastInputMs = 0;
  #noticeTimer: number | undefined;

  constructor(host: HTMLElement, listener: ViewListener) {
    this.#host = host;
    this.#listener = listener;
    this.#root = host.attachShadow({ mode: "open", delegatesFocus: true });
    this.#root.innerHTML = template;
    const styleSheet = new CSSStyleSheet();
    styleSheet.replaceSync(styles);
    this.#root.adoptedStyleSheets = [styleSheet];
    this.video = this.#getElement("video");
    this.canvas = this.#getElement("picture");
    this.sound = new Sound(this.video);
    this.#slider = this.#getElement("timeline");
    this.#bindControls();
    // A size container would need a height, which most pages leave to the picture.
    new ResizeObserver(([entry]) => {
      const { width, height } = entry!.contentRect;
      const isLow = height < Math.min(COMPACT_HEIGHT_PX, (width * 9) / 16 + 1);
      this.#getElement("frame").classList.toggle("compact", isLow);
    }).observe(host);
    // Captions and prompts stay above whatever lies over the picture.
    const observer = new ResizeObserver((entries) => {
      for (const { target } of entries)
        this.#getElement("stage").style.setProperty(`--${target.id}`, `${target.clientHeight}px`);
    });
    for (const id of ["bars", "controls"]) observer.observe(this.#getElement(id));
  }

  renderStatus(status: PlayerStatus): void {
    const previous = this.#status;
    const focusedElement = this.#root.activeElement;
    this.#status = status;
    const { state, gapCount = 0 } = status;
    if (state !== this.#host.getAttribute("state")) this.#host.setAttribute("state", state);
    if (status.channel !== previous.channel) this.#renderIdenticon(status.channel ?? "");
    if (status.proof !== previous.proof) this.#renderProof(status.proof);
    this.#setText("channel", status.channel ?? "");
    this.#setText("name", status.name ?? "");
    this.#setText("title", status.title ?? "");
    this.#setText("label", describeStatus(status)[0]);
    this.#setText("gaps", gapCount === 0 ? "" : gapCount === 1 ? "1 gap" : `${gapCount} gaps`);
    this.#setText("raid-channel", status.raidChannel ?? "");
    this.#getElement("raid").hidden = !status.raidChannel;
    this.#renderOverlay(status);
    this.#renderControls(status);
    this.#renderTimeline(status);
    this.#renderShows(status);
    this.#renderRenditions(status, previous);
    this.#setText("disclaimer", status.disclaimer ?? "");
    this.#renderDelay(status, previous);
    // The focus of a hidden control would fall to the page, where no shortcut works.
    if (focusedElement?.closest("[hidden], :disabled")) this.#focusFrame();
    const now = performance.now();
    const isPlaying = ["live", "rewind", "file"].includes(state) && !status.isPaused;
    const isInactive = isPlaying && now - this.#lastInputMs > INACTIVITY_TIMEOUT_MS;
    const { classList } = this.#getElement("frame");
    classList.toggle("inactive", isInactive);
    classList.toggle("overlaid", classList.contains("compact") || !!this.#host.popover);
    const wasAudible = this.#isAudible;
    this.#isAudible = isPlaying && this.sound.level > 0;
    updateMediaSession(this.#mediaActions, status, this.#isAudible && !wasAudible);
  }

  blockSound(): void {
    this.sound.block();
  }

  showNotice(text: string): void {
    this.#setText("notice", text);
    clearTimeout(this.#noticeTimer);
    this.#noticeTimer = window.setTimeout(() => this.#setText("notice", ""), NOTICE_DURATION_MS);
  }

  #bindControls(): void {
    const listener = this.#listener;
    const clickHandlers: Record<string, (event: MouseEvent) => void> = {
      pause: () => this.#togglePause(),
      video: (event) => this.#handleTap(event),
      picture: (event) => this.#handleTap(event),
      unmute: () => this.sound.setMuted(false),
      overlay: (event) => this.#status.isPaused && this.#handleTap(event),
      "captions-toggle": () => this.#toggleCaptions(),
      pip: () =>
        void togglePictureInPicture(this.video, (isNeeded) =>
          listener.requireVideoElement(isNeeded),
        ).catch(() => this.showNotice("The browser refused picture-in-picture")),
      rewind: () => this.#seekBy(-SEEK_STEP_SECONDS),
      live: () => listener.seekTo(),
      replay: () => listener.replay(),
      retry: () => listener.reload(),
      "raid-accept": () => listener.answerRaid(true),
      "raid-decline": () => listener.answerRaid(false),
      mute: () => this.#toggleMute(),
      fullscreen: () => toggleFullscreen(this.#host),
    };
    for (const [id, handler] of Object.entries(clickHandlers))
      this.#getElement(id).addEventListener("click", handler);
    this.video.ondblclick = this.canvas.ondblclick = () => toggleFullscreen(this.#host);

    const slider = this.#slider;
    slider.oninput = () => (this.#isScrubbing = true);
    slider.onchange = () => {
      this.#isScrubbing = false;
      // The end of a live timeline moves on during a drag.
      if (slider.valueAsNumber >= Number(slider.max)) this.#seekToEnd();
      else listener.seekTo((this.#status.timeline?.first ?? 0) + slider.valueAsNumber);
    };
    // A drag that is cancelled, or ends where it began, fires no change event.
    for (const type of ["pointerup", "pointercancel", "blur"])
      slider.addEventListener(type, () => setTimeout(() => (this.#isScrubbing = false)));
    const volume = this.#getElement<HTMLInputElement>("volume");
    volume.oninput = () => this.sound.setLevel(volume.valueAsNumber);
    const quality = this.#getElement<HTMLSelectElement>("quality");
    quality.onchange = () => listener.selectRendition(quality.value);
    const shows = this.#getElement<HTMLSelectElement>("shows");
    shows.onchange = () => listener.seekTo(Number(shows.value));

    const frame = this.#getElement("frame");
    // Space would press a clicked button again. A click from the keyboard has no click count.
    frame.onclick = ({ detail, target }) => {
      this.#lastInputMs = performance.now();
      if (detail > 0 && (target as Element).closest("button")) this.#focusFrame();
    };
    frame.onpointerdown = ({ pointerType }) => {
      const hasControls = ["bars", "controls"].every(
        (id) => getComputedStyle(this.#getElement(id)).opacity === "1",
      );
      this.#isRevealingControls = pointerType === "touch" && !hasControls;
    };
    frame.onkeydown = (event) => this.handleKey(event);
    // A tap reveals the controls only with its click, which would otherwise land on one of them.
    for (const type of ["pointermove", "pointerdown"] as const)
      frame.addEventListener(type, ({ pointerType }) => {
        if (pointerType !== "touch" || !this.#isRevealingControls)
          this.#lastInputMs = performance.now();
      });
  }

  handleKey(event: KeyboardEvent): void {
    this.#lastInputMs = performance.now();
    const target = event.target as HTMLElement;
    const isNative =
      (target.localName === "select" && !/^[a-z]$/i.test(event.key)) ||
      (event.key === " " && target.localName === "button") ||
      (event.key.length > 1 && target.id === "volume");
    const handlers: Record<string, () => void> = {
      " ": () => this.#togglePause(),
      k: () => this.#togglePause(),
      m: () => this.#toggleMute(),
      f: () => toggleFullscreen(this.#host),
      c: () => this.#toggleCaptions(),
      arrowleft: () => this.#seekBy(-SEEK_STEP_SECONDS),
      arrowright: () => this.#seekBy(SEEK_STEP_SECONDS),
      home: () => this.#seekBy(-Infinity),
      end: () => this.#seekToEnd(),
    };
    const handler = handlers[event.key.toLowerCase()];
    if (!handler || isNative || event.ctrlKey || event.metaKey || event.altKey) return;
    event.preventDefault();
    handler();
  }

  /** The second click of a double click undoes the first. */
  #handleTap({ detail }: MouseEvent): void {
    const { isBlocked } = this.sound;
    if (isBlocked) this.sound.setMuted(false);
    if (detail !== 2)
      this.#hasTapToggled = !!this.#status.isPaused || !(isBlocked || this.#isRevealingControls);
    if (this.#hasTapToggled) this.#togglePause();
  }

  #toggleCaptions(): void {
    savePreference("captions", (this.#showsCaptions = !this.#showsCaptions));
  }

  #togglePause(): void {
    if (this.#status.state === "ended") this.#listener.replay();
    else this.#listener.setPaused(!this.#status.isPaused);
  }

  #toggleMute(): void {
    this.sound.setMuted(this.sound.level > 0);
  }

  #seekBy(seconds: number): void {
    const { timeline } = this.#status;
    if (!timeline || (seconds > 0 && timeline.current >= timeline.last)) return;
    this.#listener.seekTo(Math.max(timeline.current + seconds, timeline.first));
  }

  /** An earlier show is paused at its end, since playback would continue with the next. */
  #seekToEnd(): void {
    const { timeline, shows = [] } = this.#status;
    if (!timeline || timeline.first >= (shows.at(-1)?.first ?? 0)) return this.#listener.seekTo();
    this.#listener.setPaused(true);
    this.#listener.seekTo(Math.max(timeline.last - 1, timeline.first));
  }

  /** The delay is an upper bound, so it rises at once. */
  #renderDelay(status: PlayerStatus, previous: PlayerStatus): void {
    const [delayMs, timeMs] = [(status.delayMs ?? 0) + DELAY_MARGIN_MS, performance.now()];
    const isDue = timeMs - this.#renderedDelay.timeMs > DELAY_REFRESH_INTERVAL_MS;
    if (status.state === previous.state && !isDue && delayMs <= this.#renderedDelay.delayMs) return;
    this.#renderedDelay = { delayMs, timeMs };
    this.#setText(
      "delay",
      status.delayMs === undefined ? "" : describeDelay(status.state, delayMs),
    );
  }

  #focusFrame(): void {
    this.#getElement("frame").focus({ preventScroll: true });
  }

  #renderOverlay(status: PlayerStatus): void {
    const { state, reason, warning, hasMedia, isAudioOnly, proof, timeline } = status;
    const [label, explanation] = describeStatus(status);
    const placeholder = status.isPaused ? "Press play to watch." : "Waiting for verified video.";
    const progress = status.progress && describeProgress(status.progress);
    const detail = explanation ?? progress ?? (hasMedia ? undefined : placeholder);
    this.#getElement("overlay").hidden = detail === undefined && !isAudioOnly;
    this.#setText("overlay-title", detail === undefined ? "Audio only" : label);
    this.#setText("overlay-detail", detail ?? "");
    this.#setText("overlay-cause", warning ?? "");
    this.#getElement("proof").hidden = state !== "compromised" || !proof;
    const isOver =
      state === "ended" || reason === "streamer_offline" || (state === "revoked" && !reason);
    this.#getElement("replay").hidden = !isOver || !timeline || status.hasNoReplay === true;
    this.#getElement("retry").hidden =
      state !== "error" || ![undefined, "load_failed", "download_failed"].includes(reason);
  }

  #renderControls(status: PlayerStatus): void {
    const { state, isPaused, isRewound, hasMedia, isAudioOnly, caption } = status;
    this.#getElement("unmute").hidden = !(this.sound.isBlocked && hasMedia);
    this.#getElement("pip").hidden = !document.pictureInPictureEnabled;
    this.#getElement<HTMLButtonElement>("pip").disabled = !hasMedia || isAudioOnly === true;
    const captionsToggle = this.#getElement("captions-toggle");
    // A seek has no captions for a moment.
    if (hasMedia || state === "idle") captionsToggle.hidden = caption === undefined;
    captionsToggle.ariaPressed = String(this.#showsCaptions);
    this.#setText("captions", (this.#showsCaptions ? caption : undefined) ?? "");
    this.#getElement("pause").ariaPressed = String(isPaused === true || state === "ended");
    this.#getElement("mute").ariaPressed = String(this.sound.level === 0);
    this.#getElement<HTMLInputElement>("volume").valueAsNumber = this.sound.level;
    this.#getElement("live").hidden = !isRewound;
  }

  #renderTimeline({ timeline }: PlayerStatus): void {
    const slider = this.#slider;
    this.#getElement<HTMLButtonElement>("rewind").disabled = slider.disabled = !timeline;
    const { first, current, last } = timeline ?? { first: 0, current: 0, last: 0 };
    if (!this.#isScrubbing) Object.assign(slider, { max: last - first, value: current - first });
    const [position, duration] = [slider.valueAsNumber, last - first].map(formatDuration);
    this.#setText("time", timeline ? `${position} / ${duration}` : "");
    slider.ariaValueText = `${position} of ${duration}`;
  }

  /** Lists the newest first. An open menu stays open, since its options are changed in place. */
  #renderShows({ shows = [], timeline }: PlayerStatus): void {
    const menu = this.#getElement<HTMLSelectElement>("shows");
    menu.hidden = shows.length < 2;
    if (menu.length !== shows.length) menu.length = shows.length;
    for (const [index, show] of shows.entries()) {
      const option = menu.options[shows.length - 1 - index]!;
      if (option.value !== String(show.first) || !option.text)
        Object.assign(option, { value: show.first, text: describeShow(show) });
      if (show.first === timeline?.first && !option.selected) option.selected = true;
    }
  }

  #renderRenditions(
    { renditions = [], rendition, selectedRendition = "auto" }: PlayerStatus,
    previous: PlayerStatus,
  ): void {
    const menu = this.#getElement<HTMLSelectElement>("quality");
    menu.hidden = renditions.length === 0;
    if (renditions.join() !== (previous.renditions ?? []).join())
      menu.replaceChildren(...["auto", ...renditions].map((name) => new Option(name, name)));
    if (menu.value !== selectedRendition && renditions.length > 0) menu.value = selectedRendition;
    for (const option of menu.options) {
      const label = describeRendition(option.value, option.selected ? rendition : undefined);
      if (option.text !== label) option.text = label;
    }
  }

  /** The identicon helps to notice a change of channel. Only the full ID identifies a streamer. */
  #renderIdenticon(channel: string): void {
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
