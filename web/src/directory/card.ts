// One channel in the grid.

import { type Channel, loadThumbnail } from "./api";
import { formatDuration, formatViewers, renderChannel, setText } from "./format";

/** A publisher signs a picture each minute, and its first within seconds. */
const THUMBNAIL_LIFETIME_MS = 60_000;
const ABSENCE_LIFETIME_MS = 4000;

const template = document.querySelector<HTMLTemplateElement>("#card")!;

export class Card {
  readonly element = template.content.firstElementChild!.cloneNode(true) as HTMLElement;
  readonly #image = this.element.querySelector("img")!;
  #nextLoadMs = 0;

  update(channel: Channel): void {
    this.element.querySelector("a")!.href = `?channel=${channel.channel}`;
    renderChannel(this.element, channel);
    setText(this.element, ".viewers", formatViewers(channel));
    setText(this.element, ".uptime", formatDuration(Date.now() / 1000 - channel.startedAt));
    if (performance.now() >= this.#nextLoadMs) void this.#loadImage(channel);
  }

  async #loadImage(channel: Channel): Promise<void> {
    this.#nextLoadMs = Infinity;
    const blob = await loadThumbnail(channel);
    this.#nextLoadMs = performance.now() + (blob ? THUMBNAIL_LIFETIME_MS : ABSENCE_LIFETIME_MS);
    const url = blob && URL.createObjectURL(blob);
    if (url) this.#image.src = url;
    const isDecoded = url ? this.#image.decode().then(() => true) : Promise.resolve(false);
    this.#image.hidden = !(await isDecoded.catch(() => false));
    if (url) URL.revokeObjectURL(url);
  }
}
