import assert from "node:assert/strict";
import { networkInterfaces } from "node:os";
import { describeSuite, type Fixture, testPlayer } from "./support/fixture";
import { waitForText, waitUntil } from "./support/wait";

// A string, since tsx wraps named functions in a helper that the page lacks.
const CAPTURE_SCRIPT = `const captureCanvas = async ({ video }) => {
  if (!video) throw new Error("no microphone");
  const canvas = Object.assign(document.createElement("canvas"), { width: 320, height: 180 });
  const context = canvas.getContext("2d");
  setInterval(() => {
    context.fillStyle = "hsl(" + (performance.now() / 10) + " 80% 50%)";
    context.fillRect(0, 0, 320, 180);
  }, 50);
  return canvas.captureStream();
};
if (navigator.mediaDevices)
  navigator.mediaDevices.getUserMedia = navigator.mediaDevices.getDisplayMedia = captureCanvas;`;
const SYNTHETIC = "--synthetic --bitrate 50k";

/** Starts a publisher of `identity.key` with `options`, and opens its dashboard. */
async function openDashboard({ cluster, player: { page } }: Fixture, options: string) {
  const publisher = cluster.spawnProcess(
    `gust publish --network network.toml --identity identity.key ${options}`,
  );
  await page.goto(await publisher.waitForLog(/(?<=Dashboard: )\S+(?=\s)/));
  return publisher;
}

describeSuite("dashboard", () => {
  testPlayer("goes live from a camera, renames, raids, revokes and ends", async (fixture) => {
    const { cluster, player } = fixture;
    const { page } = player;
    const channel = await cluster.generateIdentity();
    const target = await cluster.generateIdentity("target.key");
    const publish = "gust publish --network network.toml --state-directory state --identity";
    const other = cluster.spawnProcess(`${publish} target.key --synthetic --bitrate 50k`);
    const publisher = cluster.spawnProcess(`${publish} identity.key --dashboard --name Gunnvor`);
    page.on("dialog", (dialog) => void dialog.accept());
    await page.addInitScript(CAPTURE_SCRIPT);
    await page.goto(await publisher.waitForLog(/(?<=Dashboard: )\S+(?=\s)/));

    await waitForText(page, "#phase", /Waiting for video/);
    assert.equal(await page.getByLabel("Bearer token").first().getAttribute("type"), "password");
    await page.click("[name=camera]");
    await player.waitForState("live");
    await waitForText(page, "#figures", /\d s[^]*Up to date[^]*Yes/);

    await page.fill("[name=title]", "--<b>Finale</b>");
    await page.click("#profile button");
    await waitForText(page, "#result", /^Saved/);
    await waitUntil("the title", async () => {
      const { name, title } = await player.readStatus();
      return name === "Gunnvor" && title === "--<b>Finale</b>";
    });

    await page.fill("[name=target]", channel);
    await page.click("#raid button");
    await waitForText(page, "#result", /Raiding failed: .*your own channel/);
    await other.waitForLog(/Registered/);
    await page.fill("[name=target]", target);
    await waitUntil("the raid", async () => {
      await page.click("#raid button");
      await waitForText(page, "#result", /failed|on their way/);
      return (await page.textContent("#result"))!.includes("on their way");
    });

    await page.click("[name=revoke]");
    await publisher.waitForLog(/Keys with a serial below \d+ are revoked/);
    await waitForText(page, "#result", /The keys are revoked/);
    await page.click("[name=stop]");
    await publisher.waitForLog(/encoder disconnected/);
    await page.click("[name=end]");
    await waitForText(page, "#phase", /Ended/);
    await publisher.exited;
    assert.equal(publisher.child.exitCode, 0);
  });

  testPlayer("shows no figure or end that the publisher has not reported", async (fixture) => {
    const { cluster } = fixture;
    const { page } = fixture.player;
    page.on("dialog", (dialog) => void dialog.accept());
    await cluster.generateIdentity();
    const start = (name: string) =>
      openDashboard(fixture, `--state-directory ${name} ${SYNTHETIC} --dashboard`);
    const primary = await start("primary");
    await waitForText(page, "#saved", /Up to date/);
    const primaryUrl = page.url();

    primary.child.kill("SIGSTOP");
    await waitForText(page, "#phase", /does not answer/);
    assert.deepEqual(
      new Set(await page.locator("#figures dd").allTextContents()),
      new Set(["Unknown"]),
    );
    primary.child.kill("SIGCONT");
    await waitForText(page, "#phase", /Live/);

    const standby = await start("standby");
    await waitForText(page, "#phase", /Waiting for another encoder/);
    await page.click("[name=end]");
    await waitForText(page, "#detail", /^interrupted /);
    assert.equal(await page.textContent("#phase"), "Stopped");
    await standby.exited;

    await page.goto(primaryUrl);
    await waitForText(page, "#saved", /Up to date/);
    await Promise.all(cluster.relays.map((relay) => cluster.killRelay(relay)));
    await waitForText(page, "#saved", /behind/);
    await page.click("[name=end]");
    await primary.waitForLog(/Ending the broadcast/);
    primary.child.kill("SIGINT");
    await waitForText(page, "#phase", /Stopped with \d+ s unsaved/);
    await primary.exited;
    assert.notEqual(primary.child.exitCode, 0);
  });

  testPlayer(
    "keeps the newest texts, and raids an offline channel by its page",
    async (fixture) => {
      const { cluster, player } = fixture;
      const { page } = player;
      await cluster.generateIdentity();
      await openDashboard(fixture, `--state-directory state ${SYNTHETIC} --dashboard`);
      await waitForText(page, "#registered", /Yes/);
      const waitForTitle = (title: string) =>
        waitUntil(title, async () => (await page.inputValue("[name=title]")) === title);
      const saveText = async (field: string, text: string) => {
        await page.fill(`[name=${field}]`, text);
        await page.click("#profile button");
      };
      const readProfile = async () => {
        const { status } = (await (await page.request.get(`${page.url()}state`)).json()) as {
          status: { name: string; title: string };
        };
        return `${status.name}: ${status.title}`;
      };
      for (const title of ["One", "Two", "Three"]) await saveText("title", title);
      await waitForText(page, "#result", /^Saved/);
      await waitUntil("the third title", async () => (await readProfile()) === "null: Three");

      await cluster.runCommand(
        "gust profile --network network.toml --identity identity.key --title Four",
      );
      await waitForTitle("Four");
      await saveText("name", "Gunnvor");
      await waitUntil("both texts", async () => (await readProfile()) === "Gunnvor: Four");

      const target = await cluster.generateIdentity("target.key");
      await page.fill("[name=target]", `https://site.test/?channel=${target}&t=5`);
      page.once("dialog", (dialog) => void dialog.dismiss());
      await page.click("#raid button");
      await waitForText(page, "#result", /^Raiding failed: your viewers could not watch/);
      assert.doesNotMatch((await page.textContent("#result"))!, /--force/);
      await page.fill("[name=target]", target);
      assert.equal(await page.textContent("#result"), "");
      page.once("dialog", (dialog) => void dialog.accept());
      await page.click("#raid button");
      await waitForText(page, "#result", /on their way/);
    },
  );

  testPlayer("sends a screen until the copied SRT address replaces it", async (fixture) => {
    const { cluster, player } = fixture;
    const { page } = player;
    await page.addInitScript(CAPTURE_SCRIPT);
    await cluster.generateIdentity();
    const listeners = "--rtmp 127.0.0.1:0 --srt 127.0.0.1:0 --srt-passphrase correct-horse!";
    const [publisher, clipFile] = await Promise.all([
      openDashboard(fixture, `--state-directory state ${listeners} --dashboard`),
      cluster.encodeClip(),
    ]);
    await page.click("[name=screen]");
    await player.waitForState("live");

    const section = page.locator("#encoders section", { hasText: "SRT" });
    const address = await section.locator("input").inputValue();
    assert.doesNotMatch(publisher.log, /correct-horse/);
    cluster.spawnProcess(`ffmpeg -v error -re -i ${clipFile} -c copy -f mpegts ${address}`);
    await waitForText(page, "#result", /Cannot send: .*another encoder/);
    await waitForText(page, "#detail", /160x90/);
  });

  testPlayer("works at another machine's address, without a camera", async (fixture) => {
    const { cluster, player } = fixture;
    const { page } = player;
    page.on("dialog", (dialog) => void dialog.accept());
    await cluster.generateIdentity();
    const { address } = Object.values(networkInterfaces())
      .flatMap((entries) => entries ?? [])
      .find(({ family, internal }) => family === "IPv4" && !internal)!;
    const options = `--state-directory state ${SYNTHETIC} --dashboard ${address}:0`;
    const publisher = await openDashboard(fixture, options);
    await waitForText(page, "#saved", /Up to date/);
    assert.ok(await page.isHidden("#capture"));
    await page.getByLabel("Copy Link").click();
    assert.match(await page.evaluate(() => getSelection()!.toString()), /^gust:\/\//);
    await page.click("[name=end]");
    await waitForText(page, "#phase", /Ended/);
    await publisher.exited;
    assert.equal(publisher.child.exitCode, 0);
  });
});
