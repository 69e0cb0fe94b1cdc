// Reads the directory's API. Only the audiences and the choice of channels are taken on trust.

import type { VerifiedListing } from "../listing";

const { verifyListing } = (await import(
  new URL("gust-player.js", import.meta.url).href
)) as typeof import("../main");

const REQUEST_TIMEOUT_MS = 15_000;

/** An error that the directory has stated, unlike a failure to reach it. */
export class ApiError extends Error {
  constructor(
    readonly status: number,
    message: string,
  ) {
    super(message);
  }
}

interface Entry {
  link: string;
  records: string;
  viewer_count: number | null;
  viewer_bound: number | null;
}

export interface Channel extends VerifiedListing {
  link: string;
  records: Uint8Array;
  viewerCount: number | null;
  /** Replaces `viewerCount` where lying relays could move that by over a factor of two. */
  viewerBound: number | null;
}

export interface ChannelPage {
  channels: Channel[];
  next: string | null;
  totalCount: number;
  /** Entries that failed verification. */
  rejectedCount: number;
  categories: string[];
  /** If false, a live channel may be missing. */
  isConfirmed: boolean;
  /** If false, the directory does not reach the network, so a channel may also have ended. */
  isConnected: boolean;
}

export async function loadChannels(parameters: URLSearchParams): Promise<ChannelPage> {
  const page = await downloadJson<{
    channels: Entry[];
    next: string | null;
    total_count: number;
    categories: { name: string }[];
    is_confirmed: boolean;
    is_connected: boolean;
  }>(`api/channels?${parameters}`);
  const results = await Promise.all(page.channels.map(verifyEntry));
  const channels = results.filter((channel) => channel !== undefined);
  return {
    channels,
    next: page.next,
    totalCount: page.total_count,
    rejectedCount: results.length - channels.length,
    categories: page.categories.map(({ name }) => name),
    isConfirmed: page.is_confirmed,
    isConnected: page.is_connected,
  };
}

/** Returns the share link of any channel, and its show if that is listed and live. */
export async function loadChannel(id: string): Promise<{ link: string; live?: Channel }> {
  const { link, live } = await downloadJson<{ link: string; live: Entry | null }>(
    `api/channels/${encodeURIComponent(id)}`,
  );
  if (!link.startsWith(`gust://${id}?`)) throw new ApiError(200, "the link names another channel");
  const verified = live ? await verifyEntry(live) : undefined;
  return { link, live: verified?.channel === id ? verified : undefined };
}

/** Returns the channel's picture, if it has a valid one. */
export async function loadThumbnail(channel: Channel): Promise<Blob | undefined> {
  try {
    const response = await sendRequest(`api/channels/${channel.channel}/thumbnail`);
    if (response.status !== 200) return undefined;
    const signed = new Uint8Array(await response.arrayBuffer());
    const { image } = await verifyListing(channel.link, channel.records, signed);
    return image && new Blob([image], { type: "image/jpeg" });
  } catch {
    return undefined;
  }
}

/** Throws only if the verifier cannot be loaded. */
async function verifyEntry({ link, records, ...entry }: Entry): Promise<Channel | undefined> {
  try {
    const bytes = Uint8Array.from(atob(records), (character) => character.charCodeAt(0));
    const listing = await verifyListing(link, bytes);
    return {
      ...listing,
      link,
      records: bytes,
      viewerCount: entry.viewer_count,
      viewerBound: entry.viewer_bound,
    };
  } catch (error) {
    if ((error as { reason?: string }).reason === "load_failed") throw error;
    return undefined;
  }
}

function sendRequest(path: string): Promise<Response> {
  return fetch(path, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
}

async function downloadJson<Value>(path: string): Promise<Value> {
  const response = await sendRequest(path);
  const body = (await response.json()) as Value & { error: string };
  if (!response.ok) throw new ApiError(response.status, body.error);
  return body;
}
