import assert from "node:assert/strict";
import { readFile, rm, writeFile } from "node:fs/promises";
import path from "node:path";
import { describeSuite, testPlayer } from "./support/fixture";
import { serveDirectory } from "./support/site";
import { waitUntil } from "./support/wait";

describeSuite("first contact", () => {
  testPlayer(
    "an exported player uses relays that the link does not name, and remembers them",
    async ({ cluster, player }) => {
      const broadcast = await cluster.startBroadcast();
      // Only one relay, and no address that a browser can use.
      const link = /^.*?&relay=[^&]*/.exec(broadcast.link)![0];
      assert.doesNotMatch(link, /wss?:/);
      await cluster.runCommand("gust player export --network network.toml --output site");
      const site = path.join(cluster.directory, "site");
      await player.page.goto(`${await serveDirectory(site)}#${link}`);
      await player.waitForState("live");
      await waitUntil("the peer cache", () =>
        player.page.evaluate(() => Object.keys(localStorage).some((key) => key.includes("peers"))),
      );
      await rm(path.join(site, "seeds.txt"));
      await player.page.reload();
      await player.waitForState("live");
    },
  );

  testPlayer("the player loads one page of a paged list", async ({ cluster, player }) => {
    const broadcast = await cluster.startBroadcast();
    await cluster.runCommand("gust player export --network network.toml --output site");
    const site = path.join(cluster.directory, "site");
    const page = `pages browser 2\n${await readFile(path.join(site, "seeds.txt"), "utf8")}`;
    await writeFile(path.join(site, "seeds.txt"), "pages browser 2\n");
    await writeFile(path.join(site, "seeds-browser-2-0.txt"), page);
    await writeFile(path.join(site, "seeds-browser-2-1.txt"), page);
    const pageUrls: string[] = [];
    player.page.on("request", (request) => {
      if (request.url().includes("seeds-")) pageUrls.push(request.url());
    });
    const link = /^.*?&relay=[^&]*/.exec(broadcast.link)![0];
    await player.page.goto(`${await serveDirectory(site)}#${link}`);
    await player.waitForState("live");
    assert.equal(pageUrls.length, 1);
  });

  testPlayer("a link's relay introduces the player to the others", async ({ cluster, player }) => {
    const broadcast = await cluster.startBroadcast();
    const introducer = cluster.relays[0]!.browser_url;
    await cluster.runCommand("gust player export --network network.toml --output site");
    const site = path.join(cluster.directory, "site");
    await rm(path.join(site, "seeds.txt"));
    const openUrls = new Set<string>();
    player.page.on("websocket", (socket) => {
      openUrls.add(socket.url());
      socket.on("close", () => openUrls.delete(socket.url()));
    });
    const link = `${broadcast.link.split("&")[0]}&relay=${introducer}`;
    await player.page.goto(`${await serveDirectory(site)}#${link}`);
    await player.waitForState("live");
    await waitUntil("a connection to every relay", () => openUrls.size === cluster.relays.length);
  });
});
