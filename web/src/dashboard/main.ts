// The page of `gust publish --dashboard`.

import {
  createCopyField,
  getElement,
  renderEncoders,
  renderStatus,
  renderWarnings,
  showPhase,
  showResult,
  type State,
} from "./view";
import { sendStream, type WhipEndpoint } from "./whip";

const POLL_INTERVAL_MS = 500;
const VIDEO_CONSTRAINTS = { width: { ideal: 1280 }, height: { ideal: 720 }, frameRate: 30 };

const player = document.querySelector("gust-player")!;
const nameInput = getElement<HTMLInputElement>("[name=name]");
const titleInput = getElement<HTMLInputElement>("[name=title]");
const stopButton = getElement("[name=stop]");
let lastState: State | undefined;
let whipEndpoint: WhipEndpoint | undefined;
let capture: AbortController | undefined;
let isEnding = false;

async function updatePage(): Promise<void> {
  const state = await fetch("state")
    .then((response) => response.json() as Promise<State>)
    .catch(() => undefined);
  getElement<HTMLFieldSetElement>("fieldset").disabled = !state || isEnding;
  if (!state) {
    capture?.abort();
    return showPhase(isEnding ? "Ended" : "gust publish is not running");
  }
  if (!lastState) setUpControls(state);
  const [{ status }, previous] = [state, lastState?.status];
  lastState = state;
  renderWarnings(state.warnings);
  if (!status) return;
  renderStatus(status, player.status.state === "live" ? player.status.delayMs : undefined);
  if (status.link && status.link !== previous?.link) {
    player.src = status.link;
    getElement("#share").replaceChildren(createCopyField("Link", status.share_link!));
  }
  // A field that has been edited keeps its text.
  nameInput.defaultValue = status.name ?? "";
  titleInput.defaultValue = status.title ?? "";
}

function setUpControls({ encoders, can_revoke }: State): void {
  renderEncoders(encoders);
  getElement("[name=revoke]").hidden = !can_revoke;
  const fields = new Map(encoders.find(({ service }) => service === "WHIP")?.fields);
  const [url, token] = [fields.get("Server"), fields.get("Bearer token")];
  whipEndpoint = url && token ? { url, token } : undefined;
  getElement("#capture").hidden = !whipEndpoint || !navigator.mediaDevices;
}

async function runAction(
  request: Record<string, string>,
  progressText: string,
  successText: string,
): Promise<boolean> {
  showResult(progressText);
  try {
    const headers = { "Content-Type": "application/json" };
    const response = await fetch("action", {
      method: "POST",
      headers,
      body: JSON.stringify(request),
    });
    if (!response.ok) throw new Error(await response.text());
    showResult(successText);
    return true;
  } catch (error) {
    showResult(`Failed: ${(error as Error).message}`, true);
    return false;
  }
}

/** A new source replaces the one that is being sent. */
async function startCapture(openStream: () => Promise<MediaStream>): Promise<void> {
  const controller = new AbortController();
  try {
    const stream = await openStream();
    capture?.abort();
    capture = controller;
    stopButton.hidden = false;
    showResult("Sending from this browser. Keep this page open");
    await sendStream(stream, whipEndpoint!, controller.signal);
    if (capture === controller && !isEnding) showResult("Stopped sending. The show stays open");
  } catch (error) {
    if (!controller.signal.aborted) showResult(`Cannot send: ${(error as Error).message}`, true);
  }
  if (capture === controller) [capture, stopButton.hidden] = [undefined, true];
}

/** The microphone is optional, and stands in where a browser cannot capture the screen's sound. */
async function addMicrophone(stream: MediaStream): Promise<MediaStream> {
  if (stream.getAudioTracks().length > 0) return stream;
  const sound = await navigator.mediaDevices.getUserMedia({ audio: true }).catch(() => undefined);
  return new MediaStream([...stream.getTracks(), ...(sound?.getAudioTracks() ?? [])]);
}

function handleEvent(selector: string, type: string, handle: () => unknown): void {
  getElement(selector).addEventListener(type, (event) => {
    event.preventDefault();
    handle();
  });
}

handleEvent("[name=camera]", "click", () =>
  startCapture(() =>
    navigator.mediaDevices.getUserMedia({ video: VIDEO_CONSTRAINTS }).then(addMicrophone),
  ),
);
handleEvent("[name=screen]", "click", () =>
  startCapture(() =>
    navigator.mediaDevices
      .getDisplayMedia({ video: { frameRate: 30 }, audio: true })
      .then(addMicrophone),
  ),
);
handleEvent("[name=stop]", "click", () => capture?.abort());
handleEvent("#profile", "submit", () =>
  runAction(
    { action: "profile", name: nameInput.value, title: titleInput.value },
    "Saving",
    "Saved",
  ),
);
handleEvent("#raid", "submit", () => {
  const target = getElement<HTMLInputElement>("[name=target]").value;
  return runAction({ action: "raid", target }, "Raiding", "Your viewers are on their way");
});
handleEvent("[name=revoke]", "click", async () => {
  const question = "Revoke every session key issued so far? The show continues with a new key.";
  if (confirm(question)) await runAction({ action: "revoke" }, "Revoking", "The keys are revoked");
});
handleEvent("[name=end]", "click", async () => {
  if (!confirm("End the show?")) return;
  isEnding = true;
  isEnding = await runAction({ action: "end" }, "Ending", "The show ends once it is saved");
  if (isEnding) capture?.abort();
});
// The preview stays on this channel.
player.addEventListener("raid", () => player.load());
addEventListener("beforeunload", (event) => capture && event.preventDefault());

for (;;) {
  await updatePage();
  await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
}
