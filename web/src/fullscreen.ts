/**
 * Enters or leaves full screen. An iPhone offers that only for a bare video, which would hide the
 * verification state, so there `host` fills the window as a popover, above every other element.
 */
export function toggleFullscreen(host: HTMLElement): void {
  if (document.fullscreenElement) return void document.exitFullscreen();
  if (document.fullscreenEnabled) return void host.requestFullscreen();
  if (host.popover) return void (host.popover = null);
  host.popover = "auto";
  host.showPopover();
  // Escape, or the back gesture, closes it too.
  host.addEventListener("beforetoggle", () => setTimeout(() => (host.popover = null)), {
    once: true,
  });
}
