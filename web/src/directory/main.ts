// The front page of `gust directory serve`. The URL's query holds its whole state.

import { parseMoment } from "../moment";
import { BrowseView } from "./browse";
import { WatchView } from "./watch";

const REFRESH_INTERVAL_MS = 5000;
const SEARCH_DELAY_MS = 150;

const form = document.querySelector("form")!;
const searchInput = form.querySelector("input")!;
const browseView = new BrowseView((category) => replaceParameter("category", category));
const watchView = new WatchView((id) => navigate(`?channel=${id}`));
let searchTimer: ReturnType<typeof setTimeout> | undefined;

function renderLocation(): void {
  // A share link that names this site as its player may be of another network.
  const parameters = new URLSearchParams(location.search);
  const channel = parameters.get("channel")?.trim() ?? "";
  if (!channel && /^#(gust|http)/i.test(location.hash))
    return location.replace(`index.html${location.hash}`);
  const search = parameters.get("search") ?? "";
  if (searchInput.value !== search) searchInput.value = search;
  watchView.open(channel || undefined, parseMoment(parameters));
  browseView.setFilter({ search, category: parameters.get("category") ?? "" });
}

function navigate(url: string): void {
  history.pushState(null, "", url);
  renderLocation();
}

function replaceParameter(name: string, value: string): void {
  const url = new URL(location.href);
  if (value === "") url.searchParams.delete(name);
  else url.searchParams.set(name, value);
  history.replaceState(null, "", url);
  renderLocation();
}

searchInput.addEventListener("input", () => {
  clearTimeout(searchTimer);
  searchTimer = setTimeout(() => replaceParameter("search", searchInput.value), SEARCH_DELAY_MS);
});
form.addEventListener("submit", (event) => {
  event.preventDefault();
  searchInput.blur();
  if (new URLSearchParams(location.search).has("channel"))
    navigate(`?${new URLSearchParams({ search: searchInput.value })}`);
});
addEventListener("click", (event) => {
  const link = (event.target as Element).closest<HTMLAnchorElement>(".grid a, a.brand");
  if (!link || event.ctrlKey || event.metaKey || event.shiftKey || event.altKey) return;
  event.preventDefault();
  watchView.resumeLive(new URL(link.href).searchParams.get("channel"));
  navigate(link.href);
});
addEventListener("popstate", renderLocation);
setInterval(() => {
  if (!document.hidden) void Promise.all([browseView.refresh(), watchView.refresh()]);
}, REFRESH_INTERVAL_MS);
renderLocation();
