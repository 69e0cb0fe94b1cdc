/**
 * Enters or leaves picture-in-picture. Only a video element can be shown there, so `requireVideo` is
 * called with `true` before, and with `false` afterwards.
 */
export async function togglePictureInPicture(
  video: HTMLVideoElement,
  requireVideo: (isNeeded: boolean) => void,
): Promise<void> {
  if (video.matches(":picture-in-picture")) return document.exitPictureInPicture();
  const waitForEvent = (type: string) =>
    new Promise((resolve) => video.addEventListener(type, resolve, { once: true }));
  requireVideo(true);
  try {
    if (video.readyState === video.HAVE_NOTHING) await waitForEvent("loadedmetadata");
    await video.requestPictureInPicture();
    await waitForEvent("leavepictureinpicture");
  } finally {
    requireVideo(false);
  }
}
