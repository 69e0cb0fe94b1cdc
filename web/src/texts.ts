// The sentences of the user interface.

import type { PlayerState, PlayerStatus, Progress, Reason, Show } from "./status";

/** A label for the badge and, if the picture is covered, an explanation. */
type Text = [label: string, detail?: string];

const STATE_TEXTS: Record<PlayerState, Text> = {
  idle: ["Idle", "No channel is selected."],
  starting: ["Starting"],
  live: ["Verified live"],
  rewind: ["Verified replay"],
  file: ["Verified recording"],
  paused: ["Paused"],
  stalled: ["Stalled", "No verified video is arriving. Playback resumes automatically."],
  ended: ["Ended", "The streamer ended this broadcast."],
  revoked: [
    "Key revoked",
    "The streamer revoked the key that signed this video. Playback resumes with a new key.",
  ],
  compromised: [
    "Compromised",
    "Two conflicting streams were signed with this channel's keys. Nothing plays until the streamer revokes them.",
  ],
  error: ["Cannot play", "The player failed."],
};

const REASON_TEXTS: Record<Reason, Text> = {
  not_live_yet: [
    "Not live yet",
    "Playback starts when the streamer goes live. If they are live already, check the link.",
  ],
  streamer_offline: [
    "Streamer offline",
    "The stream stopped without being ended. Playback resumes if it returns.",
  ],
  encoder_stopped: ["No video", "The streamer is connected, but their encoder is sending nothing."],
  retired: ["Channel retired", "The streamer closed this channel permanently."],
  not_admitted: [
    "Channel not admitted",
    "This network has removed the channel, or has never admitted it.",
  ],
  unconfirmed: ["Checking the key", "Too few relays have answered to rule out a revocation."],
  relays_busy: ["Relays busy", "The relays are full. The player keeps trying."],
  unreachable: [
    "No connection",
    "No relay is reachable. Check your connection, and that the link is complete.",
  ],
  holders_unreachable: ["Replay unavailable", "The relays that hold this video do not answer."],
  slow_connection: [
    "Connection too slow",
    "The stream needs more bandwidth than your connection delivers.",
  ],
  delayed: ["Stalled", "The video is arriving too late to be proven live."],
  awaiting_keyframe: ["Waiting for a picture", "Playback starts at the stream's next keyframe."],
  wrong_clock: [
    "Wrong clock",
    "This device's clock differs from the network's. Correct it to watch.",
  ],
  not_video: [
    "Not browser video",
    "This channel carries a byte stream, not video from an encoder. Play it with gust watch.",
  ],
  unsupported_codec: ["Cannot play", "This browser cannot decode the video. Try another browser."],
  invalid_link: ["Invalid link", "The link is incomplete or mistyped. Copy all of it again."],
  invalid_file: ["Not verified", "This file could not be proven authentic."],
  unplayable_file: [
    "Not browser video",
    "The signatures are valid, but this recording cannot be played as video.",
  ],
  download_failed: [
    "Cannot download",
    "The recording's web server does not supply it to this page.",
  ],
  download_blocked: ["Cannot download", "This page may not download from that address."],
  load_failed: ["Cannot play", "The player could not be downloaded. Check your connection."],
};

const GAP_TEXTS: Record<string, string> = {
  late: "skipped to return to live",
  encoder: "while the encoder was disconnected",
  restart: "between two broadcasts",
  revoked: "because a key was revoked",
  compromised: "while the channel was compromised",
  suspended: "while the browser was suspended",
  abandoned: "that the streamer could not upload",
  expired: "that the relays no longer keep",
  unknown: "of which no relay knows",
  undecodable: "that this browser could not decode",
};

export const STREAMED_RECORDING_DISCLAIMER =
  "The streamer's signatures are checked as it plays. Later revocations, and whether it is the whole show, are not checked; gust verify checks them.";

export function describeStatus({ state, reason, isClip }: PlayerStatus): Text {
  if (state === "file" && isClip) return ["Verified video only"];
  if (state === "stalled" && reason === "download_failed")
    return ["Cannot download", `${REASON_TEXTS[reason][1]} The player keeps trying.`];
  return (reason && REASON_TEXTS[reason]) ?? STATE_TEXTS[state];
}

export function describeProgress({ phase, byteCount, totalByteCount }: Progress): string {
  const amount = totalByteCount
    ? `${Math.min(Math.floor((100 * byteCount) / totalByteCount), 99)}%`
    : `${Math.floor(byteCount / 1e6)} MB`;
  return `${phase === "download" ? "Downloading" : "Verifying"} the file: ${amount}`;
}

export function describeGap(seconds: number, reason: string): string {
  const duration = seconds < 1 ? "under 1" : Math.round(seconds);
  return `Gap: ${duration} s ${GAP_TEXTS[reason] ?? "missing"}`;
}

export function describeMissingReplay(isRevoked: boolean): string {
  const cause = isRevoked
    ? "the streamer revoked the key of this video"
    : "no saved show has video";
  return `Nothing to replay: ${cause}`;
}

export function describeUncheckedClaims(isClip: boolean, isWholeShow: boolean): string {
  const claims = isClip ? "Later revocations and the C2PA credentials" : "Later revocations";
  const extent = isWholeShow
    ? "It is the whole show."
    : "It has no signed end, so it may be only part of a show.";
  return `The streamer's signatures are valid. ${extent} ${claims} are not checked; gust verify checks them.`;
}

export function describeShow({ first, title }: Show): string {
  const time = new Date(first * 1000).toLocaleTimeString([], { timeStyle: "short" });
  return title ? `${time} ${title}` : time;
}

/** Labels the choice `name`. A switch away from `playingName` takes effect at a keyframe. */
export function describeRendition(name: string, playingName = name): string {
  if (name === "auto") return playingName === name ? "Auto" : `Auto (${playingName})`;
  return playingName === name ? name : `${playingName} → ${name}`;
}

export function describeDelay(state: PlayerState, delayMs: number): string {
  if (state === "live") return `${(Math.ceil(delayMs / 100) / 10).toFixed(1)} s delay`;
  return state === "rewind" ? `${formatDuration(delayMs / 1000)} behind` : "";
}

/** Returns `m:ss` or `h:mm:ss`. */
export function formatDuration(seconds: number): string {
  const total = Math.floor(seconds);
  const [hours, minutes] = [Math.floor(total / 3600), Math.floor(total / 60) % 60];
  const pad = (value: number) => String(value).padStart(2, "0");
  return `${hours ? `${hours}:${pad(minutes)}` : minutes}:${pad(total % 60)}`;
}
