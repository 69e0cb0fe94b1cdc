// The page of `gust publish --dashboard`.

import {
  createCopyField,
  getElement,
  renderEncoders,
  renderOutcome,
  renderSilence,
  renderStatus,
  renderWarnings,
  showResult,
  type State,
} from "./view";
import { sendStream, type WhipEndpoint } from "./whip";

const POLL_INTERVAL_MS = 500;
const POLL_TIMEOUT_MS = 3000;
/** Longer than the command of any action waits for relays. */
const ACTION_TIMEOUT_MS = 120_000;
const FORCE_ADVICE = /\. Pass --force to raid it anyway$/;
const VIDEO_CONSTRAINTS = { width: { ideal: 1280 }, height: { ideal: 720 }, frameRate: 30 };

const player = document.querySelector("gust-player")!;
const profileFields = ["name", "title"] as const;
/** The fields whose text the streamer has changed, and not yet saved. */
const editedFields = new Set<string>();
const stopButton = getElement("[name=stop]");
let lastState: State | undefined;
let whipEndpoint: WhipEndpoint | undefined;
let capture: AbortController | undefined;
let isEnding = false;
let actionCount = 0;

async function updatePage(): Promise<void> {
  const state = await fetch("state", { signal: AbortSignal.timeout(POLL_TIMEOUT_MS) })
    .then((response) => response.json() as Promise<State>)
    .catch(() => undefined);
  getElement<HTMLFieldSetElement>("fieldset").disabled = !state || isEnding || !!state.outcome;
  if (!state) return renderSilence();
  if (!lastState) setUpControls(state);
  const [{ status }, previous] = [state, lastState?.status];
  lastState = state;
  renderWarnings(state.warnings);
  if (state.outcome) return renderOutcome(state.outcome);
  if (!status) return;
  renderStatus(status, player.status.state === "live" ? player.status.delayMs : undefined);
  if (status.link && status.link !== previous?.link) {
    player.src = status.link;
    getElement("#share").replaceChildren(createCopyField("Link", status.share_link!));
  }
  for (const field of profileFields)
    if (status[field] !== previous?.[field] && !editedFields.has(field))
      getInput(field).value = status[field] ?? "";
}

function getInput(name: string): HTMLInputElement {
  return getElement(`[name=${name}]`);
}

function setUpControls({ encoders, can_revoke }: State): void {
  renderEncoders(encoders);
  getElement("[name=revoke]").hidden = !can_revoke;
  const fields = new Map(encoders.find(({ service }) => service === "WHIP")?.fields);
  const [url, token] = [fields.get("Server"), fields.get("Bearer token")];
  whipEndpoint = url && token ? { url, token } : undefined;
  getElement("#capture").hidden = !whipEndpoint || !navigator.mediaDevices;
}

async function postAction(request: object): Promise<void> {
  const response = await fetch("action", {
    method: "POST",
    headers: { "Content-Type": "application/json" },
    body: JSON.stringify(request),
    signal: AbortSignal.timeout(ACTION_TIMEOUT_MS),
  }).catch(() => undefined);
  if (!response) throw new Error("gust publish does not answer, so the result is unknown");
  if (!response.ok) throw new Error(await response.text());
}

/** Shows the progress and the result of `perform`, and returns whether it succeeded. */
async function runAction(
  progressText: string,
  successText: string,
  perform: () => Promise<void>,
): Promise<boolean> {
  const actionNumber = ++actionCount;
  showResult(progressText);
  try {
    await perform();
    if (actionNumber === actionCount) showResult(successText);
    return true;
  } catch (error) {
    showResult(`${progressText} failed: ${(error as Error).message}`, true);
    return false;
  }
}

/** Sends only the edited fields, since `gust profile` may have changed the other. */
async function saveProfile(): Promise<void> {
  const texts = Array.from(editedFields, (field) => [field, getInput(field).value] as const);
  if (texts.length > 0) await postAction({ action: "profile", ...Object.fromEntries(texts) });
  for (const [field, text] of texts) if (getInput(field).value === text) editedFields.delete(field);
}

async function raidChannel(target: string): Promise<void> {
  try {
    await postAction({ action: "raid", target });
  } catch (error) {
    const [reason, rest] = (error as Error).message.split(FORCE_ADVICE);
    if (rest === undefined || !confirm(`Raid it anyway? Now ${reason}.`))
      throw new Error(reason, { cause: error });
    await postAction({ action: "raid", target, force: true });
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
for (const field of profileFields)
  handleEvent(`[name=${field}]`, "input", () => editedFields.add(field));
// A correction outdates the last failure.
handleEvent("fieldset", "input", () => getElement("#result").className && showResult(""));
handleEvent("#profile", "submit", () => runAction("Saving", "Saved", saveProfile));
handleEvent("#raid", "submit", () =>
  runAction("Raiding", "Your viewers are on their way", () =>
    raidChannel(getInput("target").value),
  ),
);
handleEvent("[name=revoke]", "click", async () => {
  const question = "Revoke every session key issued so far? The show continues with a new key.";
  if (confirm(question))
    await runAction("Revoking", "The keys are revoked", () => postAction({ action: "revoke" }));
});
handleEvent("[name=end]", "click", async () => {
  if (!confirm("End the show?")) return;
  isEnding = true;
  isEnding = await runAction("Ending", "The show ends once it is saved", () =>
    postAction({ action: "end" }),
  );
  if (isEnding) capture?.abort();
});
// The preview stays on this channel.
player.addEventListener("raid", () => player.load());
addEventListener("beforeunload", (event) => capture && event.preventDefault());

for (await updatePage(); !lastState?.outcome; await updatePage())
  await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
[isEnding, actionCount] = [true, actionCount + 1];
capture?.abort();
showResult("");
// The process exits at once, perhaps before it has answered.
await postAction({ action: "acknowledge" }).catch(() => undefined);
