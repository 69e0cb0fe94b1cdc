// A channel's page: the player, the channel's texts and its retained shows.

import { copyLink, getMoment, MISSING_MOMENT_TEXT, seekToMoment } from "../moment";
import type { Show } from "../status";
import { ApiError, type Channel, loadChannel } from "./api";
import { createText, formatDuration, formatViewers, renderChannel, setText } from "./format";

const RENDER_INTERVAL_MS = 500;
const START_FORMAT = new Intl.DateTimeFormat(undefined, { timeStyle: "short" });

const section = document.querySelector<HTMLElement>("#watch")!;
const player = section.querySelector("gust-player")!;
const showSection = section.querySelector<HTMLElement>(".shows")!;
const momentButton = section.querySelector<HTMLElement>("[name=moment]")!;

function showNotice(text: string, isFailure = false): void {
  setText(section, ".notice", text);
  section.querySelector(".notice")!.classList.toggle("failed", isFailure);
}

export class WatchView {
  #id: string | undefined;
  #live: Channel | undefined;
  /** The moment to seek once the link is known. */
  #moment: number | undefined;
  #hasLink = false;
  #renderedShows = "";

  constructor(handleRaid: (id: string) => void) {
    section.querySelector("[name=share]")!.addEventListener("click", () => void this.#share());
    momentButton.addEventListener("click", () => void this.#share(getMoment(player)));
    player.addEventListener("raid", () => {
      this.#id = /did:key:\w+/.exec(player.currentSrc)![0];
      this.#live = undefined;
      handleRaid(this.#id);
    });
    // The other shortcuts are keys that scroll the page.
    addEventListener(
      "keydown",
      (event) => /^[ a-z]$/i.test(event.key) && player.handlePageKey(event),
    );
    setInterval(() => this.#render(), RENDER_INTERVAL_MS);
  }

  /** Plays the channel `id`, or with undefined stops. */
  open(id: string | undefined, moment: number | undefined): void {
    if (id !== this.#id) {
      [this.#id, this.#live, this.#moment, this.#hasLink] = [id, undefined, moment, false];
      player.src = "";
      section.hidden = id === undefined;
      showNotice("");
      scrollTo(0, 0);
    }
    this.#render();
    void this.refresh();
  }

  /** Leaves a replay or a pause, if `id` is the open channel. */
  resumeLive(id: string | null): void {
    if (id !== this.#id) return;
    player.seekTo();
    player.play();
    scrollTo(0, 0);
  }

  async refresh(): Promise<void> {
    const id = this.#id;
    if (id === undefined) return;
    try {
      const { link, live } = await loadChannel(id);
      if (id !== this.#id) return;
      this.#live = live;
      if (!this.#hasLink) void this.#startPlayer(link);
      this.#render();
    } catch (error) {
      if (id !== this.#id) return;
      if (this.#live) this.#live.viewerCount = null;
      const reason = error instanceof ApiError ? error.message : "the directory cannot be reached";
      // Once it has the link, the player needs no directory.
      if (!this.#hasLink) showNotice(`The channel cannot be opened: ${reason}`, true);
    }
  }

  async #startPlayer(link: string): Promise<void> {
    this.#hasLink = true;
    showNotice("");
    player.src = link;
    player.focus({ preventScroll: true });
    if (this.#moment !== undefined && !(await seekToMoment(player, this.#moment)))
      showNotice(MISSING_MOMENT_TEXT, true);
  }

  /** The query gives the link its preview, and the fragment makes it a share link for any other program. */
  async #share(moment?: number): Promise<void> {
    const time = moment === undefined ? "" : `&t=${moment}`;
    const fragment = player.currentSrc && `#${player.currentSrc}${time}`;
    showNotice(
      await copyLink(new URL(`?channel=${this.#id}${time}${fragment}`, location.href).href),
    );
  }

  #render(): void {
    if (this.#id === undefined) return void (document.title = "Gust");
    const { status } = player;
    const live = this.#live;
    const [name, title] = [status.name ?? live?.name, status.title ?? live?.title];
    renderChannel(section, { ...live, channel: this.#id, name, title });
    document.title = [title, name, "Gust"].filter(Boolean).join(" · ");
    const moment = getMoment(player);
    const isEarlierShow = !live || (moment !== undefined && moment < live.startedAt);
    setText(section, ".figures", isEarlierShow ? "" : formatViewers(live));
    momentButton.hidden = moment === undefined;
    this.#renderShows((status.shows ?? []).toReversed());
  }

  #renderShows(shows: Show[]): void {
    const details = shows.map(
      ({ first, last }) => `${START_FORMAT.format(first * 1000)} · ${formatDuration(last - first)}`,
    );
    const key = JSON.stringify([details, shows.map(({ first, title }) => [first, title])]);
    if (key === this.#renderedShows) return;
    this.#renderedShows = key;
    showSection.hidden = shows.length === 0;
    const items = shows.map(({ first, title }, index) => {
      const [item, button] = [document.createElement("li"), document.createElement("button")];
      button.append(createText("bdi", title ?? "Untitled"), createText("span", details[index]!));
      button.addEventListener("click", () => {
        player.seekTo(first);
        player.play();
        scrollTo(0, 0);
      });
      item.append(button);
      return item;
    });
    showSection.querySelector("ul")!.replaceChildren(...items);
  }
}
