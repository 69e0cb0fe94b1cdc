// Shows the state that `gust publish` reports.

export interface Status {
  phase: "starting" | "offline" | "live" | "saving";
  has_other_encoder: boolean;
  bits_per_second: number;
  relay_count: number;
  viewer_count: number | null;
  viewer_bound: number | null;
  has_saved: boolean;
  late_segment_count: number;
  abandoned_segment_count: number;
  is_registered: boolean;
  detail: string;
  link: string | null;
  share_link: string | null;
  name: string | null;
  title: string | null;
}

export interface Encoder {
  service: string;
  fields: [label: string, value: string][];
}

/** The result with which `gust publish` exits. */
export interface Outcome {
  error: string | null;
  unsaved_segment_count: number;
}

export interface State {
  status: Status | null;
  outcome: Outcome | null;
  encoders: Encoder[];
  can_revoke: boolean;
  warnings: { time_ms: number; message: string }[];
}

const PHASE_TEXTS: Record<Status["phase"], string> = {
  starting: "Starting",
  offline: "No relay is reachable",
  live: "Live",
  saving: "Saving the end",
};

export function getElement<Type extends HTMLElement>(selector: string): Type {
  return document.querySelector<Type>(selector)!;
}

export function showResult(text: string, isFailure = false): void {
  Object.assign(getElement("#result"), { textContent: text, className: isFailure ? "failed" : "" });
}

function showPhase(text: string): void {
  Object.assign(getElement("#phase"), {
    textContent: text,
    className: text === "Live" ? "live" : "",
  });
}

export function renderStatus(status: Status, delayMs: number | undefined): void {
  const isIdle = status.phase === "live" && status.bits_per_second === 0;
  const waitingText = status.has_other_encoder ? "Waiting for another encoder" : undefined;
  showPhase(waitingText ?? (isIdle ? "Waiting for video" : PHASE_TEXTS[status.phase]));
  const savingFaults = [
    status.late_segment_count > 0 && `${status.late_segment_count} s behind`,
    status.abandoned_segment_count > 0 && `${status.abandoned_segment_count} s lost`,
  ].filter(Boolean);
  const estimateText = status.viewer_count === null ? "Unknown" : `~${status.viewer_count}`;
  const savedText = status.has_saved ? "Up to date" : "Not yet";
  for (const [id, text] of Object.entries({
    viewers: status.viewer_bound === null ? estimateText : `Up to ${status.viewer_bound}`,
    bitrate: `${(status.bits_per_second / 1e6).toFixed(2)} Mbit/s`,
    delay: delayMs === undefined ? "Unknown" : `${(delayMs / 1000).toFixed(1)} s`,
    relays: String(status.relay_count),
    saved: savingFaults.join(", ") || savedText,
    registered: status.is_registered ? "Yes" : "Not yet",
    detail: status.detail && `Encoder: ${status.detail}`,
  }))
    getElement(`#${id}`).textContent = text;
}

/** Replaces every figure, since the last ones that arrived may no longer be true. */
function clearFigures(phase: string, detail: string): void {
  showPhase(phase);
  for (const figure of document.querySelectorAll("#figures dd")) figure.textContent = "Unknown";
  getElement("#detail").textContent = detail;
}

export function renderSilence(): void {
  clearFigures("gust publish does not answer", "Its terminal shows whether the show is saved.");
}

export function renderOutcome({ error, unsaved_segment_count: count }: Outcome): void {
  const stoppedText = count > 0 ? `Stopped with ${count} s unsaved` : "Stopped";
  clearFigures(error === null ? "Ended" : stoppedText, error ?? "The whole show is saved.");
  getElement("#figures").hidden = true;
}

export function renderWarnings(warnings: State["warnings"]): void {
  const items = warnings.map(({ time_ms, message }) => {
    const [item, time] = [document.createElement("li"), document.createElement("time")];
    time.textContent = new Date(time_ms).toLocaleTimeString();
    item.append(time, message);
    return item;
  });
  const list = getElement("#warnings ul");
  if (items.map((item) => item.textContent).join("") !== list.textContent)
    list.replaceChildren(...items);
  getElement("#warnings").hidden = items.length === 0;
}

export function renderEncoders(encoders: Encoder[]): void {
  const sections = encoders.map(({ service, fields }) => {
    const [section, heading] = [document.createElement("section"), document.createElement("h2")];
    const scheme = new Map(fields).get("Server")!.split(":")[0]!.toUpperCase();
    const protocol = service === "WHIP" ? service : scheme;
    heading.textContent = `${protocol}, in OBS: Settings > Stream > ${service}`;
    section.append(heading, ...fields.map(([label, value]) => createCopyField(label, value)));
    return section;
  });
  getElement("#encoders").replaceChildren(...sections);
}

/** A value with the stream key is masked, since a streamer may be sending this very screen. */
export function createCopyField(text: string, value: string): HTMLElement {
  const isSecret = /key|token|passphrase/i.test(text) || value.includes("streamid=");
  const input = Object.assign(document.createElement("input"), { value, readOnly: true });
  input.type = isSecret ? "password" : "text";
  const [label, button] = [document.createElement("label"), document.createElement("button")];
  label.append(text, input);
  button.textContent = "Copy";
  button.ariaLabel = `Copy ${text}`;
  const copyValue = async () => {
    try {
      await navigator.clipboard.writeText(value);
      showResult(`${text} copied`);
    } catch {
      // Only a secure context has a clipboard.
      input.type = "text";
      input.select();
    }
  };
  button.addEventListener("click", () => void copyValue());
  const row = Object.assign(document.createElement("div"), { className: "row" });
  row.append(label, button);
  return row;
}
