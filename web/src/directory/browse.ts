// The grid of live channels, with its search and categories.

import { ApiError, type ChannelPage, loadChannels } from "./api";
import { Card } from "./card";
import { createText, setText } from "./format";

const PAGE_LENGTH = 24;
const DISCONNECTED_TEXT = "Cannot reach the network. Trying again.";

export interface Filter {
  search: string;
  category: string;
}

const section = document.querySelector<HTMLElement>("#browse")!;
const grid = section.querySelector(".grid")!;
const categoryList = section.querySelector(".categories")!;
const moreButton = section.querySelector<HTMLElement>("[name=more]")!;

export class BrowseView {
  #filter: Filter = { search: "", category: "" };
  #pageCount = 1;
  /** By channel and start of the show. */
  #cards = new Map<string, Card>();
  /** Only the newest request is shown. */
  #requestCount = 0;
  #isLoading = false;
  #renderedFilter: Filter | undefined;

  constructor(readonly selectCategory: (category: string) => void) {
    moreButton.addEventListener("click", () => {
      this.#pageCount += 1;
      void this.#load();
    });
  }

  setFilter(filter: Filter): void {
    if (JSON.stringify(filter) !== JSON.stringify(this.#filter))
      [this.#filter, this.#pageCount] = [filter, 1];
    void this.#load();
  }

  /** Lets a slow request finish, since a newer one would discard its answer. */
  async refresh(): Promise<void> {
    if (!this.#isLoading) await this.#load();
  }

  async #load(): Promise<void> {
    const requestNumber = ++this.#requestCount;
    this.#isLoading = true;
    const parameters = new URLSearchParams({ ...this.#filter, limit: String(PAGE_LENGTH) });
    const pages: ChannelPage[] = [];
    try {
      while (pages.length < this.#pageCount && requestNumber === this.#requestCount) {
        const page = await loadChannels(parameters);
        pages.push(page);
        if (page.next === null) break;
        parameters.set("after", page.next);
      }
      if (requestNumber === this.#requestCount) this.#render(pages);
    } catch (error) {
      if (requestNumber !== this.#requestCount) return;
      if (this.#renderedFilter !== this.#filter) this.#render([]);
      this.#renderFailure(describeFailure(error));
    }
    if (requestNumber === this.#requestCount) this.#isLoading = false;
  }

  /** The cards stay in place, but no longer claim to be live. */
  #renderFailure(text: string): void {
    grid.classList.add("stale");
    setText(section, ".summary", this.#cards.size > 0 ? text : "");
    setText(section, ".message", this.#cards.size > 0 ? "" : text);
  }

  #render(pages: ChannelPage[]): void {
    this.#renderedFilter = this.#filter;
    grid.classList.remove("stale");
    const cards = new Map<string, Card>();
    for (const channel of pages.flatMap((page) => page.channels)) {
      const key = `${channel.channel} ${channel.startedAt}`;
      const card = cards.get(key) ?? this.#cards.get(key) ?? new Card();
      card.update(channel);
      cards.set(key, card);
    }
    this.#cards = cards;
    const elements = Array.from(cards.values(), (card) => card.element);
    // A replacement takes the focus away.
    if (elements.some((element, index) => element !== grid.children[index]))
      grid.replaceChildren(...elements);
    while (grid.children.length > elements.length) grid.lastElementChild!.remove();
    const [first] = pages;
    const rejectedCount = pages.reduce((sum, page) => sum + page.rejectedCount, 0);
    const count = first?.totalCount ?? 0;
    const summary = [
      count > 0 && `${count.toLocaleString("en")} ${count === 1 ? "channel" : "channels"}`,
      rejectedCount > 0 && `${rejectedCount} hidden: verification failed`,
      pages.some((page) => !page.isConfirmed) &&
        "Some relays do not answer, so channels may be missing",
    ];
    setText(section, ".summary", summary.filter(Boolean).join(" · "));
    const isFiltered = this.#filter.search !== "" || this.#filter.category !== "";
    const emptyText = isFiltered ? "No live channel matches." : "Nobody is live right now.";
    setText(section, ".message", count === 0 ? emptyText : "");
    moreButton.hidden = !pages.at(-1)?.next;
    this.#renderCategories(first?.categories ?? []);
    if (first?.isConnected === false) this.#renderFailure(DISCONNECTED_TEXT);
  }

  #renderCategories(categories: string[]): void {
    const selected = this.#filter.category;
    const isSelected = (name: string) => name.toLowerCase() === selected.toLowerCase();
    const names = ["", ...categories];
    if (!names.some(isSelected)) names.push(selected);
    const labels = names.length > 1 ? names.map((name) => name || "All") : [];
    if (labels.join("") !== categoryList.textContent)
      categoryList.replaceChildren(
        ...labels.map((label, index) => {
          const button = createText("button", label);
          button.addEventListener("click", () => this.selectCategory(names[index]!));
          return button;
        }),
      );
    for (const [index, button] of [...categoryList.children].entries())
      button.setAttribute("aria-pressed", String(isSelected(names[index]!)));
  }
}

function describeFailure(error: unknown): string {
  if (!(error instanceof ApiError)) return "The directory cannot be reached. Trying again.";
  return error.status === 503 ? DISCONNECTED_TEXT : `The directory refuses this: ${error.message}`;
}
