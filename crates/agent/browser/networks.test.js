// A shipper approves a carrier and offers a load to it alone. The registrar then suspends that carrier.

import assert from "node:assert/strict";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { PATIENCE_MS, PHONE, askAgent, handsOn, launch, openPage, root, run, start, until } from "./visit.js";

const COMPANY = "Acme <img src=x onerror=alert(1)>";
const LOAD = { destination: "Boise", distance: 420, pickup: "2099-01-01", equipment: "Van", weight: 900, reserve: 1500, max_transit: 24 };

test("a network and a suspension on the board", { timeout: 4 * PATIENCE_MS }, async (context) => {
  const cwd = mkdtempSync(join(tmpdir(), "bulkhead-networks-"));
  const browser = await launch();
  const mistakes = [];
  const running = [];
  context.after(async () => {
    await browser.close();
    await Promise.all(running.map((it) => it.stop()));
    rmSync(cwd, { recursive: true });
    assert.deepEqual(mistakes, []);
  });
  running.push(await start(["up", "cluster", join(root, "examples/freight.bh")], { cwd }));
  const type = (line, ...more) => run([...line.split(" "), ...more], { cwd });
  const admin = (line) => type(`admin --cluster cluster/cluster.toml ${line}`);
  const joining = "--cluster cluster/cluster.toml --deployment freight";
  await admin(`registrar freight ${(await type(`bidder desk init ${joining}`)).stdout.trim()} carrier=2 shipper=1`);
  await type(`account mill apply ${joining} --role shipper --company Mill`);
  await type(`account acme apply ${joining} --role carrier --carrier-number MC-1 --company`, COMPANY);
  await type(`account rival apply ${joining} --role carrier --carrier-number MC-2 --company Rival`);
  await type("registrar desk accept mill/application.txt acme/application.txt rival/application.txt");
  const visit = async (home) => {
    running.push(await start(["agent", home], { cwd }));
    return handsOn(await openPage(browser, running.at(-1).address, mistakes));
  };

  const mill = await visit("mill");
  await mill.tab("My carriers");
  await mill.see("#networks", "You have none yet.");
  await mill.enter("#networks", { "network name": "core/<b>" });
  await mill.button("Make the network").click();
  await mill.see("#members", "Nobody.");
  await mill.enter("#networks", { "Company or carrier number": "acm" });
  await mill.button("Find").click();
  await mill.button(`Add ${COMPANY}`).click();
  await mill.see("#found", "In this network");
  const addFile = async (text) => {
    await mill.page.setInputFiles("#networks input[type=file]", { name: "carriers.csv", mimeType: "text/csv", buffer: Buffer.from(text) });
    await mill.button("Add the file").click();
  };
  await addFile("carrier_number,Status\nMC 2,Do Not Use\n");
  await mill.see("#networks .outcome", /Line 2: .*Status says Do Not Use/);
  await addFile("Company,carrier_number\nRival,MC 2\n");
  await mill.see("#networks .outcome", "Passed over the column Company");
  await mill.see("#members", "Rival");
  await mill.picture("networks");
  await mill.button("Remove Rival").click();
  await mill.see("#networks button.primary", "core/<b> (1)");
  assert.equal(await mill.page.locator("#networks img, #networks b").count(), 0);
  await mill.page.setViewportSize(PHONE);
  await mill.picture("networks-phone", true);

  await mill.tab("My loads");
  for (const [reference, origin, network] of [["1", "Secret", "core/<b>"], ["2", "Reno", ""]]) {
    await until("the form has a reference", async () => (await mill.page.inputValue("#posting-form [name=reference]")) === reference);
    await mill.enter("#posting-form", { ...LOAD, origin, network });
    await mill.button("Post for round 1").click();
    if (reference === "1") await mill.answer("Yes, send it");
    await mill.see("#posting .outcome", `Load ${reference} is saved`);
  }
  await mill.see("#posting tbody tr", /only core\/<b>.*Secret/);

  // The preview says who would see each load, and a private one is opened to all only by a choice in the menu.
  const columns = "reference,origin,destination,distance,pickup,equipment,weight,terms.reserve,terms.max_transit";
  const rowOf = (reference) => `${reference},Reno,Boise,420,2099-01-01,Van,900,1500,24`;
  await mill.offerFile([`${columns},offer to`, `${rowOf(8)},core/<b>`]);
  await mill.see("#posting .outcome", /Line 2: .*who is to see the load/);
  const file = [`${columns},network`, `${rowOf(1)},`, `${rowOf(8)},core/<b>`, `${rowOf(9)},`];
  const preview = async (words) => {
    await mill.offerFile(file);
    await mill.answer("Replace them");
    await mill.see("dialog", words);
    await mill.answer("Go back");
  };
  await preview(/offers 2 loads to only core\/<b>.*offers 1 load to all carriers.*Load 1, only core/);
  await mill.page.getByLabel("offer to").last().selectOption({ label: "all carriers, unless the row names a network" });
  await preview(/offers 2 loads to all carriers.*Load 1: .*Load 8, only core/);
  await admin("close freight");

  const rival = await visit("rival");
  await rival.see("#bidding h2", "1 open auction");
  assert.doesNotMatch(await rival.page.innerText("body"), /Secret/);
  // Its limit on trucks goes to the round's first auction, which it is not shown.
  await rival.enter("#bidding .group", { trucks: 1 });
  await rival.page.locator("#bidding .group").getByText("Seal and send").click();
  await rival.answer("I understand");
  await until("the limit is saved", async () => (await askAgent(join(cwd, "rival"), "rounds/1/bids"))[0]?.status === "saved");

  const acme = await visit("acme");
  await acme.see("#bidding tbody tr", /invited.*Secret/);
  await type("registrar desk suspend carrier-100001 --reason", "<i>double brokering");
  await acme.see("#trouble", /suspended you.*Since round 1,.*<i>double brokering/);
  await acme.picture("suspended");
  await type("registrar desk lift carrier-100001");
  await acme.see("#trouble", "count again from round 2");
  await admin("close freight");
  await acme.page.locator("#trouble").waitFor({ state: "hidden" });
});
