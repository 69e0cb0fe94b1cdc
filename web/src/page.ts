// The standalone page. The share link is the URL fragment, which the web server never receives.

const player = document.querySelector("gust-player")!;
const form = document.querySelector("form")!;
const input = form.querySelector("input")!;

function showLink(): void {
  const link = location.hash.slice(1);
  player.hidden = link === "";
  form.hidden = link !== "";
  player.setAttribute("src", link);
}

const onlyRelay = new URLSearchParams(location.search).get("only-relay");
if (onlyRelay) player.setAttribute("only-relay", onlyRelay);

form.addEventListener("submit", (event) => {
  event.preventDefault();
  location.hash = input.value.trim();
});
player.addEventListener("raid", () => history.pushState(null, "", `#${player.currentSrc}`));
addEventListener("hashchange", showLink);
showLink();

export {};
