import assert from "node:assert/strict";
import { rmSync, writeFileSync } from "node:fs";
import path from "node:path";
import { FRAME_RATE } from "./support/cluster";
import { describeSuite, testInBothBrowsers } from "./support/fixture";
import { startNginx } from "./support/nginx";
import { broadcastClips } from "./support/show";
import { waitUntil } from "./support/wait";

/** Where the second read of a recording starts, after under a second of its video. */
const SECOND_READ_OFFSET = 9 + (384 << 10);
const EMBED_POLICY = "connect-src 'self' ws:";

describeSuite("nginx", () => {
  testInBothBrowsers("plays recordings and embeds across the server's faults", async (fixture) => {
    const { cluster, player } = fixture;
    const { page } = player;
    const writeFile = (name: string, text = "") =>
      writeFileSync(path.join(cluster.directory, "site", name), text);
    const removeFile = (name: string) => rmSync(path.join(cluster.directory, "site", name));
    const runScript = (script: string) =>
      page.evaluate(`{ const player = document.querySelector("gust-player"); ${script}; }`);
    const waitForWarning = (expected: string) =>
      waitUntil(`a stall with the warning ${expected}`, async () => {
        const { state, warning } = await player.readStatus();
        return state === "stalled" && warning === expected;
      });
    await cluster.runCommand("gust player export --network network.toml --output site");
    const options = "-g 15 -b:v 4M -minrate 4M -maxrate 4M -bufsize 1M -x264-params nal-hrd=cbr";
    const clip = { seconds: 6, options };
    const { link, publisher } = await broadcastClips(fixture, [clip], "--record site/show.gust");
    await cluster.runCommand(`gust export site/show.gust --channel ${link} --output site/show.mp4`);
    const { url, server } = await startNginx(
      cluster,
      `add_header Access-Control-Allow-Origin *;
       if (-f $request_filename.fault) { return 500; }
       if (-f $request_filename.range-fault) { set $failing_range $http_range; }
       if ($failing_range ~ "=${SECOND_READ_OFFSET}-") { return 503; }
       uninitialized_variable_warn off;`,
    );
    const otherOrigin = url.replace("127.0.0.1", "localhost");
    writeFile(
      "embed.html",
      `<!doctype html><meta http-equiv="Content-Security-Policy" content="${EMBED_POLICY}">
       <script type="module" src="gust-player.js"></script>
       <gust-player muted src="/show.gust"></gust-player>`,
    );

    for (const name of ["show.gust.fault", "show.gust.range-fault"]) writeFile(name);
    await page.goto(`${url}embed.html`);
    await waitForWarning("HTTP status 500");
    removeFile("show.gust.fault");
    await waitUntil("a frame", () => player.readLastFrame());
    await waitForWarning("HTTP status 503");
    assert.equal(await page.textContent("#label"), "Cannot download");
    removeFile("show.gust.range-fault");
    await player.waitForIndex(5 * FRAME_RATE);
    await player.assertFramesInOrder();

    server.child.kill("SIGSTOP");
    // The timeline starts with the publisher, and the encoder at any time after that.
    const first = Number(await publisher.waitForLog(/(?<=Live from sequence )\d+/));
    const seconds = (await publisher.readMediaEvents()).at(-1)!.sequence - first - 1;
    await runScript(`player.pause(); player.seekTo(${seconds}); player.play()`);
    await waitForWarning("the server is silent");
    const startMs = Date.now();
    server.child.kill("SIGCONT");
    const { index } = await player.waitForFrames({ state: "file", count: 1, startMs });
    assert.ok(index >= FRAME_RATE, `the retry starts at frame ${index}`);

    await runScript(`window.details = [];
      const element = player.shadowRoot.getElementById("overlay-detail");
      new MutationObserver(() => details.push(element.textContent)).observe(element, { childList: true });
      player.src = "show.mp4"`);
    await page.locator("#badge").getByText("Verified video only").waitFor();
    const details = await page.evaluate<string>("details.join()");
    assert.match(details, /Downloading the file: \d+ MB.*Verifying the file: [1-9]\d%/);

    // The link has only relays that a browser cannot dial.
    writeFile("seeds.txt.fault");
    await runScript(`player.src = "${/^.*?&relay=[^&]*/.exec(link)![0]}"`);
    await player.waitForReason("unreachable", "No connection");
    removeFile("seeds.txt.fault");
    await player.waitForState("ended");

    await runScript(`player.src = "${otherOrigin}show.gust"`);
    await player.waitForReason("download_blocked", "Cannot download");
    await page.goto(`${url}#${otherOrigin}show.gust`);
    await player.waitForState("file");
    // Firefox reports the requests that the embed's policy blocked as errors, at any later time.
    const errors = player.errors.splice(0);
    player.errors.push(...errors.filter(({ message }) => !message.includes(`“${EMBED_POLICY}”`)));
  });
});
