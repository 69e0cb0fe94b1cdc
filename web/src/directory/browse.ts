// The grid of live channels, with its search and categories.

import { type ChannelPage, loadChannels } from "./api";
import { Card } from "./card";
import { createText, setText } from "./format";

const PAGE_LENGTH = 24;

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

  constructor(readonly selectCategory: (category: string) => void) {
    moreButton.addEventListener("click", () => {
      this.#pageCount += 1;
      void this.refresh();
    });
  }

  setFilter(filter: Filter): void {
    if (JSON.stringify(filter) !== JSON.stringify(this.#filter)) this.#pageCount = 1;
    this.#filter = filter;
    void this.refresh();
  }

  async refresh(): Promise<void> {
    const requestNumber = ++this.#requestCount;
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
    } catch {
      if (requestNumber !== this.#requestCount) return;
      this.#render([]);
      setText(section, ".message", "The directory cannot be reached. Trying again.");
    }
  }

  #render(pages: ChannelPage[]): void {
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
