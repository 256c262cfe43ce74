// The page of an administrator or a registrar. The command that printed its address says which.

import { call } from "./api.js";
import { registrarsSections } from "./applications.js";
import { administratorsSections } from "./motions.js";
import { fill } from "./parts.js";
import { complaint } from "./sections.js";

const main = document.querySelector("main");
try {
  const { staff } = await call("status");
  fill(document.querySelector("#identity"), `The ${staff}'s page`);
  fill(main, staff === "registrar" ? registrarsSections() : administratorsSections());
} catch (problem) {
  fill(main, complaint(problem));
}
