// The standalone page. The share link is the URL fragment, which the web server never receives.

import { copyLink, getMoment, MISSING_MOMENT_TEXT, parseMoment, seekToMoment } from "./moment";

const player = document.querySelector("gust-player")!;
const form = document.querySelector("form")!;
const linkInput = form.querySelector<HTMLInputElement>("[name=link]")!;
const fileInput = document.querySelector<HTMLInputElement>("[name=file]")!;
const momentButton = document.querySelector<HTMLElement>("[name=moment]")!;
const notice = document.querySelector("[role=status]")!;

/** The form stays while there is no channel to wait for, so that a link can be corrected. */
function renderPage(): void {
  const { state, reason } = player.status;
  const isDoubtful = ["unreachable", "not_admitted", "not_live_yet"].includes(reason ?? "");
  player.hidden = state === "idle";
  form.hidden = !isDoubtful && !["idle", "error", "file"].includes(state);
  momentButton.hidden = !["live", "rewind", "paused"].includes(state) || !player.currentSrc;
}

function openLink(): void {
  player.src = linkInput.value = location.hash.slice(1);
  notice.textContent = "";
  const moment = parseMoment(new URLSearchParams(player.src));
  if (moment !== undefined && player.src.startsWith("gust:"))
    void seekToMoment(player, moment).then((isFound) => {
      if (!isFound) notice.textContent = MISSING_MOMENT_TEXT;
    });
}

async function copyMoment(): Promise<void> {
  const moment = getMoment(player);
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
  history.pushState(null, "", `#${linkInput.value.trim()}`);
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
addEventListener("hashchange", openLink);
openLink();
renderPage();
player.focus();
