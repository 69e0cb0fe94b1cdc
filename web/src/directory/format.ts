// The texts of a channel. What a streamer wrote is only ever assigned as text.

import type { Channel } from "./api";

const BOUND_FORMAT = new Intl.NumberFormat("en");
const COUNT_FORMAT = new Intl.NumberFormat("en", {
  notation: "compact",
  maximumSignificantDigits: 2,
});
const LANGUAGE_NAMES = new Intl.DisplayNames("en", { type: "language" });
/** Firefox has it from version 125. */
const GRAPHEMES = Intl.Segmenter && new Intl.Segmenter();
/** Characters of the ID that are shown beside a name. */
const SHORT_ID_LENGTH = 8;

export interface ChannelText {
  channel: string;
  name?: string;
  title?: string;
  category?: string;
  language?: string;
}

/** Fills the avatar, title, name, identity and tags within `element`. */
export function renderChannel(element: HTMLElement, text: ChannelText): void {
  const name = text.name ?? "Unnamed channel";
  const hue = [...text.channel].reduce((sum, letter) => (sum * 31 + letter.charCodeAt(0)) % 360, 0);
  element.style.setProperty("--hue", String(hue));
  const initial = GRAPHEMES?.segment(name).containing(0)?.segment ?? [...name][0]!;
  setText(element, ".avatar, .initial", initial.toUpperCase());
  setText(element, ".title", text.title ?? name);
  setText(element, ".name", name);
  setText(element, ".identity", `…${text.channel.slice(-SHORT_ID_LENGTH)}`);
  const tags = [text.category, text.language && formatLanguage(text.language)];
  const container = element.querySelector(".tags")!;
  if (container.textContent !== tags.join(""))
    container.replaceChildren(...tags.flatMap((tag) => (tag ? createText("bdi", tag) : [])));
}

/** Leaves an equal text alone, so that a selection in it stays. */
export function setText(root: ParentNode, selector: string, text: string): void {
  for (const element of root.querySelectorAll(selector))
    if (element.textContent !== text) element.textContent = text;
}

export function createText<Name extends keyof HTMLElementTagNameMap>(
  name: Name,
  text: string,
): HTMLElementTagNameMap[Name] {
  const element = document.createElement(name);
  element.textContent = text;
  return element;
}

export function formatViewers({ viewerCount, viewerBound }: Channel): string {
  if (!viewerCount) return "";
  if (viewerBound) return `Up to ${BOUND_FORMAT.format(viewerBound)} viewers`;
  return `~${COUNT_FORMAT.format(viewerCount)} ${viewerCount === 1 ? "viewer" : "viewers"}`;
}

export function formatDuration(seconds: number): string {
  const minutes = Math.max(1, Math.round(seconds / 60));
  return minutes < 60 ? `${minutes} min` : `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
}

function formatLanguage(tag: string): string {
  try {
    return LANGUAGE_NAMES.of(tag) ?? tag;
  } catch {
    return tag;
  }
}
