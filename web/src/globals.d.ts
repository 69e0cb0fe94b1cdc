declare module "*.css" {
  const text: string;
  export default text;
}

declare module "*.html" {
  const text: string;
  export default text;
}

interface Window {
  /** The only kind of MediaSource on an iPhone. */
  ManagedMediaSource?: typeof MediaSource;
}

interface Navigator {
  /** Only in Firefox. */
  getAutoplayPolicy?(type: "mediaelement"): "allowed" | "allowed-muted" | "disallowed";
}
