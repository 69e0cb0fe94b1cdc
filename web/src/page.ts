// The standalone page. The share link is the URL fragment, which the web server never receives.

import { findRecordingUrl, isServerLink, readFragment } from "./links";
import { copyLink, findMoment, getMoment, MISSING_MOMENT_TEXT, seekToMoment } from "./moment";

const player = document.querySelector("gust-player")!;
const form = document.querySelector("form")!;
const linkInput = form.querySelector<HTMLInputElement>("[name=link]")!;
const fileInput = document.querySelector<HTMLInputElement>("[name=file]")!;
const momentButton = document.querySelector<HTMLElement>("[name=moment]")!;
const notice = document.querySelector("[role=status]")!;
/** The player has moved to the moment in the fragment. */
let isAtMoment = false;

/** The form stays while there is no channel to wait for, so that a link can be corrected. */
function renderPage(): void {
  const { state, reason } = player.status;
  const isDoubtful = ["unreachable", "not_admitted", "not_live_yet", "download_failed"].includes(
    reason ?? "",
  );
  player.hidden = state === "idle";
  form.hidden = !isDoubtful && !["idle", "error", "file"].includes(state);
  momentButton.hidden = !["live", "rewind", "paused"].includes(state) || !player.currentSrc;
  // A reload must not return to a moment that the user has left.
  if (isAtMoment && state === "live") {
    isAtMoment = false;
    history.replaceState(null, "", `#${player.currentSrc}`);
  }
}

function openLink(): void {
  const link = (player.src = linkInput.value = readFragment());
  [notice.textContent, isAtMoment] = ["", false];
  const moment = findMoment(link);
  if (moment !== undefined && !findRecordingUrl(link))
    void seekToMoment(player, moment).then((isFound) => {
      isAtMoment = isFound && player.src === link;
      if (!isFound) notice.textContent = MISSING_MOMENT_TEXT;
    });
}

async function copyMoment(): Promise<void> {
  const moment = getMoment(player);
  player.focus();
  if (moment !== undefined)
    notice.textContent = await copyLink(
      new URL(`#${player.currentSrc}&t=${moment}`, location.href).href,
    );
}

function openFile(file: File | undefined): void {
  if (file) void player.openFile(file);
  fileInput.value = "";
  player.focus();
}

const onlyRelay = new URLSearchParams(location.search).get("only-relay");
if (onlyRelay) player.setAttribute("only-relay", onlyRelay);

form.addEventListener("submit", (event) => {
  event.preventDefault();
  const link = linkInput.value.trim();
  if (isServerLink(link)) return location.assign(link);
  history.pushState(null, "", `#${link}`);
  openLink();
  player.focus();
});
momentButton.addEventListener("click", () => void copyMoment());
fileInput.addEventListener("change", () => openFile(fileInput.files?.[0]));
addEventListener("dragover", (event) => event.preventDefault());
addEventListener("drop", (event) => {
  event.preventDefault();
  openFile(event.dataTransfer?.files[0]);
});
player.addEventListener("statechange", renderPage);
player.addEventListener("raid", () => {
  history.pushState(null, "", `#${player.currentSrc}`);
  linkInput.value = player.currentSrc;
});
addEventListener("keydown", (event) => player.handlePageKey(event));
addEventListener("hashchange", openLink);
openLink();
renderPage();
player.focus();
