// Downloads the seed lists that name a network's relays. They are untrusted.

const TIMEOUT_MS = 1500;
/** Longest wait for further lists once one has arrived. */
const GRACE_PERIOD_MS = 250;
const MAX_SEED_COUNT = 8;
const MAX_LIST_LENGTH = 1 << 20;

/** Selects the page of every list that has several. The viewer checks that page against the relays' roster. */
export const PAGE_KEY: number = crypto.getRandomValues(new Uint8Array(1))[0]!;

/** Returns the list beside this script and those that `link` names, except any that fail or are slow. */
export async function downloadSeedLists(link: string): Promise<string[]> {
  const seeds = new URLSearchParams(link.split("?").slice(1).join("?")).getAll("seed");
  const urls = new Set([
    new URL("seeds.txt", import.meta.url).href,
    ...seeds.filter((seed) => /^https?:/i.test(seed)).slice(0, MAX_SEED_COUNT),
  ]);
  const controller = new AbortController();
  setTimeout(() => controller.abort(), TIMEOUT_MS);
  const results = await Promise.allSettled(
    [...urls].map(async (url) => {
      const list = await downloadText(url, controller.signal);
      const pageCount = Number(/^pages browser (\d{1,3})\s*$/m.exec(list)?.[1] ?? 1);
      const pageUrl = new URL(`seeds-browser-${pageCount}-${PAGE_KEY % pageCount}.txt`, url).href;
      const text =
        pageCount > 1 ? await downloadText(pageUrl, controller.signal).catch(() => list) : list;
      setTimeout(() => controller.abort(), GRACE_PERIOD_MS);
      return text;
    }),
  );
  return results.flatMap((result) => (result.status === "fulfilled" ? [result.value] : []));
}

async function downloadText(url: string, signal: AbortSignal): Promise<string> {
  const response = await fetch(url, { signal, credentials: "omit" });
  if (!response.ok) throw new Error(`${url} returned HTTP status ${response.status}`);
  return (await response.text()).slice(0, MAX_LIST_LENGTH);
}
