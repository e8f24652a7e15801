// The web page in Chromium, against a real node. bin/test-web runs it.

import { describe } from "node:test";
import { access } from "./access.js";
import { useBrowser } from "./browser.js";
import { everyday } from "./everyday.js";
import { returnedExports } from "./exports.js";
import { feeds } from "./feeds.js";
import { finding } from "./finding.js";
import { held } from "./held.js";
import { history } from "./history.js";
import { kinds } from "./kinds.js";
import { loading } from "./loading.js";
import { proxies } from "./proxies.js";
import { refusals } from "./refusals.js";
import { reviews } from "./reviews.js";
import { slips } from "./slips.js";
import { swaps } from "./swaps.js";
import { transfers } from "./transfers.js";
import { typing } from "./typing.js";

// All share one node and one browser, which take longer to start than most tests.
describe("the web page", { timeout: 2_400_000 }, () => {
  useBrowser();
  for (const tests of [
    everyday,
    access,
    history,
    slips,
    typing,
    loading,
    held,
    returnedExports,
    kinds,
    finding,
    feeds,
    refusals,
    reviews,
    transfers,
    proxies,
    swaps,
  ])
    describe(tests.name, tests);
});
