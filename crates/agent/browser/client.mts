// A carrier's program, whose types are all generated from the agent's OpenAPI file. account.test.js compiles it.

import createClient from "openapi-fetch";
import type { components, paths } from "./generated/agent.js";

type Schemas = components["schemas"];

// @ts-expect-error The rule's offers have no such field.
export const misspelt: Schemas["NewBid"]["value"] = { cost: 1 };
// @ts-expect-error It has no such input.
export const unknown: paths["/v1/rounds/{round}/bids/{input}"]["post"]["parameters"]["path"]["input"] = "bids";
// @ts-expect-error A price may not fit a number.
export const rounded: number = ({} as Schemas["Input.offers"]).price;

// `fetch` must reach the agent's socket.
export function connect(fetch: (request: Request) => Promise<Response>) {
  const agent = createClient<paths>({ baseUrl: "http://agent", fetch });
  return {
    // Bids in every auction of a round, and gives the bids as the agent then lists them.
    async bid(round: number, price: bigint) {
      const auctions = answer(await agent.GET("/v1/rounds/{round}/auctions", { params: { path: { round } } }));
      const body = auctions.map(({ auction, parameters }) => ({
        auction,
        value: { price: String(price + BigInt(parameters.miles)) },
      }));
      const params = { path: { round, input: "offers" as const }, query: { wait_ms: 180_000 } };
      answer(await agent.POST("/v1/rounds/{round}/bids/{input}", { params, body }));
      return answer(await agent.GET("/v1/rounds/{round}/bids", { params: { path: { round } } }));
    },
    async prices(round: number) {
      const [results] = answer(await agent.GET("/v1/rounds/{round}/results", { params: { path: { round } } }));
      return results.auctions.map((result) => BigInt(result.private?.price ?? 0));
    },
  };
}

function answer<T>({ data, error }: { data?: T; error?: unknown }): T {
  if (data === undefined) throw new Error(JSON.stringify(error));
  return data;
}
