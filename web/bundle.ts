// Bundles the scripts of the player, the directory and the dashboard. scripts/build-web runs it.

import { readFile } from "node:fs/promises";
import { build, type BuildOptions, type Plugin, transform } from "esbuild";

/** Imports a style sheet or a template as minified text. White space between two tags is removed. */
const minifiedTextPlugin: Plugin = {
  name: "minified-text",
  setup(builder) {
    builder.onLoad({ filter: /\.(css|html)$/ }, async ({ path }) => {
      const text = await readFile(path, "utf8");
      const contents = path.endsWith(".css")
        ? (await transform(text, { loader: "css", minify: true })).code
        : text.replace(/<!--.*?-->/gs, "").replace(/>\s+</g, "><");
      return { contents, loader: "text" };
    });
  },
};

const options: BuildOptions = {
  bundle: true,
  minify: true,
  format: "esm",
  target: "es2022",
  plugins: [minifiedTextPlugin],
};
await build({
  ...options,
  entryPoints: { "gust-player": "src/main.ts", page: "src/page.ts" },
  outdir: "dist",
});
await build({
  ...options,
  entryPoints: { directory: "src/directory/main.ts", dashboard: "src/dashboard/main.ts" },
  outdir: "generated",
});
