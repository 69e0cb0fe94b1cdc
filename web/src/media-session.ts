// The title and the controls on a lock screen, in a notification and on media keys.

import type { PlayerStatus } from "./status";
import { describeStatus } from "./texts";

export type MediaActions = Partial<Record<MediaSessionAction, () => void>>;

/** A page has one session, which belongs to the player that last started to play with sound. */
let owner: MediaActions | undefined;

/** `actions` identifies the player. `hasStarted` says that it has just become audible. */
export function updateMediaSession(
  actions: MediaActions,
  status: PlayerStatus,
  hasStarted: boolean,
): void {
  const session = navigator.mediaSession as MediaSession | undefined;
  if (!session || (owner !== actions && !hasStarted)) return;
  const nextOwner = status.state === "idle" ? undefined : actions;
  if (owner !== nextOwner)
    for (const [action, handler] of Object.entries(actions))
      session.setActionHandler(action as MediaSessionAction, nextOwner ? handler : null);
  owner = nextOwner;
  session.playbackState = !owner ? "none" : status.isPaused ? "paused" : "playing";
  // The name is only a claim, so the state and the ID accompany it.
  const [title, artist] = [status.title ?? "Gust", status.name ?? ""];
  const album = `${describeStatus(status)[0]}: ${status.channel ?? ""}`;
  const current = session.metadata;
  if (!owner) return void (session.metadata = null);
  if (current?.title === title && current.artist === artist && current.album === album) return;
  session.metadata = new MediaMetadata({ title, artist, album });
  try {
    // The element that plays a channel has a timeline of its own, which means nothing to the user.
    session.setPositionState(status.state === "file" ? undefined : { duration: Infinity });
  } catch {
    // The browser accepts only a finite duration.
  }
}
