// Downloads the seed lists that name a network's relays. They are untrusted.

const TIMEOUT_MS = 1500;
/** Longest wait for further lists once one has arrived. */
const GRACE_PERIOD_MS = 250;
const MAX_SEED_COUNT = 8;
const MAX_LIST_LENGTH = 1 << 20;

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
      const response = await fetch(url, { signal: controller.signal, credentials: "omit" });
      if (!response.ok) return "";
      const text = await response.text();
      setTimeout(() => controller.abort(), GRACE_PERIOD_MS);
      return text.slice(0, MAX_LIST_LENGTH);
    }),
  );
  return results.flatMap((result) => (result.status === "fulfilled" ? [result.value] : []));
}
