// The links that people paste into the page, apart from share links, which the verifier parses.

/** Returns the absolute URL that `text` names, if it is that of a recording or clip. */
export function findRecordingUrl(text: string): string | undefined {
  try {
    // The page's own URL may have the recording as its fragment.
    const url = new URL(text.replace(/^[^#]*#(?=https?:|\/)/i, ""), document.baseURI);
    const isFile = /^https?:$/.test(url.protocol) && /\.(gust|mp4)$/i.test(url.pathname);
    return isFile && !url.hash ? url.href : undefined;
  } catch {
    return undefined;
  }
}

/** Returns whether only its server knows the share link of `url`: a channel's page, or `gust watch --web`. */
export function isServerLink(url: string): boolean {
  return /^https?:\/\/[^/?#]+\/([\da-f]{16}$|[^#]*[?&]channel=did[^#]*$)/i.test(url);
}

/** Returns the page's fragment. A URL encodes the quotes around a link, and the verifier ignores only plain ones. */
export function readFragment(): string {
  const fragment = location.hash.slice(1);
  if (!fragment.startsWith("%")) return fragment;
  return fragment.replace(/%(20|22|3C|3E|60|E2%80%9[89CD])/gi, decodeURIComponent);
}
