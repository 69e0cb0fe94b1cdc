// Settings that the user's next visit to the site keeps.

const KEY_PREFIX = "gust.1/";

/** Returns null if nothing is saved, or storage is blocked. */
export function loadPreference(name: string): unknown {
  try {
    return JSON.parse(localStorage.getItem(KEY_PREFIX + name)!);
  } catch {
    return null;
  }
}

export function savePreference(name: string, value: unknown): void {
  try {
    localStorage.setItem(KEY_PREFIX + name, JSON.stringify(value));
  } catch {
    // The setting lasts as long as the page.
  }
}
