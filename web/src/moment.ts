// Links to a moment of a show, which is a Unix time in seconds.

import type { GustPlayerElement } from "./player-element";

const POLL_INTERVAL_MS = 100;
/** Bounds the wait for the records of earlier shows. */
const RECORD_TIMEOUT_MS = 8000;

export const MISSING_MOMENT_TEXT = "The relays no longer have the moment that this link names.";

/** Returns the `t` parameter of `parameters`, if it is a time. */
export function parseMoment(parameters: URLSearchParams): number | undefined {
  const text = parameters.get("t") ?? "";
  return /^\d{1,12}$/.test(text) ? Number(text) : undefined;
}

/** Returns the moment of a share link in any form, also a quoted or an encoded one. */
export function findMoment(link: string): number | undefined {
  const text = /(?:[&;]|%26)t(?:=|%3D)(\d{1,12})(?!\d)/i.exec(link)?.[1];
  return text === undefined ? undefined : Number(text);
}

/** Returns the moment on display, unless a file or nothing plays. */
export function getMoment(player: GustPlayerElement): number | undefined {
  const { timeline, shows } = player.status;
  return shows?.length && timeline ? Math.floor(timeline.current) : undefined;
}

/** Moves to `seconds` once the player knows its show. Returns false if no retained show has it. */
export async function seekToMoment(player: GustPlayerElement, seconds: number): Promise<boolean> {
  const link = player.src;
  let waitedMs = 0;
  while (player.src === link && waitedMs < RECORD_TIMEOUT_MS) {
    const { shows = [], timeline, state, hasShowRecords } = player.status;
    if (timeline && shows.some(({ first, last }) => first <= seconds && seconds <= last + 1)) {
      player.seekTo(seconds);
      return true;
    }
    // A moment near the live edge may be ahead of the newest header.
    if (hasShowRecords && seconds < (shows.at(-1)?.first ?? 0)) return false;
    if (state !== "starting") waitedMs += POLL_INTERVAL_MS;
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
  }
  return player.src !== link;
}

/** Copies `url`, and returns the text to show. Only a secure context has a clipboard. */
export async function copyLink(url: string): Promise<string> {
  try {
    await navigator.clipboard.writeText(url);
    return "Link copied";
  } catch {
    return `Copy this link: ${url}`;
  }
}
