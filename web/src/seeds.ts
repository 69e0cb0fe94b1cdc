// Downloads the seed lists that name a network's relays. They are untrusted.

import { sendRequest, TransientError } from "./download";

/** The first attempt delays the picture, so it is short. */
const TIMEOUT_MS = { first: 1500, retry: 10_000 };
/** Longest wait for further lists once one has arrived. */
const GRACE_PERIOD_MS = 250;
const MAX_SEED_COUNT = 8;
const MAX_LIST_LENGTH = 1 << 20;

/** Selects the page of every list that has several. The viewer checks that page against the relays' roster. */
export const PAGE_KEY: number = crypto.getRandomValues(new Uint8Array(1))[0]!;

export interface SeedLists {
  texts: string[];
  /** No further list can be expected from another attempt. */
  isComplete: boolean;
}

/** Returns the list beside this script and those that `link` names, except any that fail or are slow. */
export async function downloadSeedLists(link: string, isRetry = false): Promise<SeedLists> {
  const seeds = new URLSearchParams(link.split("?").slice(1).join("?")).getAll("seed");
  const linkUrls = seeds.filter((seed) => /^https?:/i.test(seed)).slice(0, MAX_SEED_COUNT);
  const urls = [...new Set([new URL("seeds.txt", import.meta.url).href, ...linkUrls])];
  const controller = new AbortController();
  setTimeout(() => controller.abort(), isRetry ? TIMEOUT_MS.retry : TIMEOUT_MS.first);
  const results = await Promise.allSettled(
    urls.map(async (url) => {
      const list = await downloadText(url, controller.signal);
      const pageCount = Number(/^pages browser (\d{1,3})\s*$/m.exec(list)?.[1] ?? 1);
      const pageUrl = new URL(`seeds-browser-${pageCount}-${PAGE_KEY % pageCount}.txt`, url).href;
      const text =
        pageCount > 1 ? await downloadText(pageUrl, controller.signal).catch(() => list) : list;
      if (!isRetry) setTimeout(() => controller.abort(), GRACE_PERIOD_MS);
      return text;
    }),
  );
  return {
    texts: results.flatMap((result) => (result.status === "fulfilled" ? [result.value] : [])),
    // A site need not have a list of its own.
    isComplete: results.every(
      (result, index) =>
        result.status === "fulfilled" ||
        !(result.reason instanceof TransientError || linkUrls.includes(urls[index]!)),
    ),
  };
}

async function downloadText(url: string, signal: AbortSignal): Promise<string> {
  const response = await sendRequest(url, signal, { credentials: "omit" });
  const text = await response.text().catch((error) => Promise.reject(new TransientError(error)));
  return text.slice(0, MAX_LIST_LENGTH);
}
