// The standalone page. The share link is the URL fragment, which the web server never receives.

const player = document.querySelector("gust-player")!;
const form = document.querySelector("form")!;
const linkInput = form.querySelector<HTMLInputElement>("[name=link]")!;
const fileInput = document.querySelector<HTMLInputElement>("[name=file]")!;

/** The form stays while there is no channel to wait for, so that a link can be corrected. */
function renderPage(): void {
  const { state, reason } = player.status;
  const isDoubtful = ["unreachable", "not_admitted", "not_live_yet"].includes(reason ?? "");
  player.hidden = state === "idle";
  form.hidden = !isDoubtful && !["idle", "error", "file"].includes(state);
}

function openLink(): void {
  player.src = linkInput.value = location.hash.slice(1);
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

export {};
