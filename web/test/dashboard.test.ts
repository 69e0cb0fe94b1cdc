import assert from "node:assert/strict";
import { describeSuite, testPlayer } from "./support/fixture";
import { waitUntil } from "./support/wait";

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
    // A string, since tsx wraps named functions in a helper that the page lacks.
    await page.addInitScript(`navigator.mediaDevices.getUserMedia = async ({ video }) => {
      if (!video) throw new Error("no microphone");
      const canvas = Object.assign(document.createElement("canvas"), { width: 320, height: 180 });
      const context = canvas.getContext("2d");
      setInterval(() => {
        context.fillStyle = "hsl(" + (performance.now() / 10) + " 80% 50%)";
        context.fillRect(0, 0, 320, 180);
      }, 50);
      return canvas.captureStream();
    }`);
    await page.goto(await publisher.waitForLog(/(?<=Dashboard: )\S+(?=\s)/));
    const waitForText = (selector: string, pattern: RegExp) =>
      waitUntil(`${pattern} in ${selector}`, async () =>
        pattern.test((await page.textContent(selector))!),
      );

    await waitForText("#phase", /Waiting for video/);
    assert.equal(await page.getByLabel("Bearer token").first().getAttribute("type"), "password");
    await page.click("[name=camera]");
    await player.waitForState("live");
    await waitForText("#figures", /\d s[^]*Up to date[^]*Yes/);

    await page.fill("[name=title]", "--<b>Finale</b>");
    await page.click("#profile button");
    await waitForText("#result", /^Saved/);
    await waitUntil("the title", async () => {
      const { name, title } = await player.readStatus();
      return name === "Gunnvor" && title === "--<b>Finale</b>";
    });

    await page.fill("[name=target]", channel);
    await page.click("#raid button");
    await waitForText("#result", /Failed: .*your own channel/);
    await other.waitForLog(/Registered/);
    await page.fill("[name=target]", target);
    await waitUntil("the raid", async () => {
      await page.click("#raid button");
      await waitForText("#result", /Failed|on their way/);
      return (await page.textContent("#result"))!.includes("on their way");
    });

    await page.click("[name=revoke]");
    await publisher.waitForLog(/Keys with a serial below \d+ are revoked/);
    await waitForText("#result", /The keys are revoked/);
    await page.click("[name=stop]");
    await publisher.waitForLog(/encoder disconnected/);
    await page.click("[name=end]");
    await waitForText("#phase", /Ended/);
    await publisher.exited;
    assert.equal(publisher.child.exitCode, 0);
  });
});
